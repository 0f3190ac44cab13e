# A refused attachment got a grant

**Found by** the independent test of the requested grants.

**How it showed.** Another QEMU process was attached with a migrated VM's ID on its former source, and refused. When the owner's process exited, it got the VM and its sessions.

**Cause.** Every follower without a destination asked for a grant, and the owner checks only the host's name.

**Fix.** A plain QEMU follower asks only above epoch 1, so after `withdraw` or `prepare`.

**Test.** `TestUnusualRuns/other_process_on_the_source` in `test/qemu`.
