# After an unused offer, both hosts refused to delete a VM

**Found by** the independent test of hosts.

**Symptom.** A QEMU guest was offered, but never migrated. After `stop` and `quit`, `delete` failed on both hosts, and each named the other.

**Cause.** The stop announced a pause, and the exit turned that into forwarding. A forwarding host refused every deletion.

**Fix.** If only an exit has caused the forwarding, the host asks the gateways and the directory, and deletes the VM while they have it as the owner. It did the same after the forwarding had expired.

**Cost.** None.

**Test.** `TestUnusualRuns/deletion_after_an_unused_offer` in `test/qemu`.
