# The status called a paused guest missing

**Found by** the independent test of hosts.

**Symptom.** After an agent's restart, `ovgate status` said that its host did not have a QEMU guest that was only stopped.

**Cause.** The answer to the inventory came from the table alone, which has no location until the guest is seen to run.

**Fix.** A followed process counts as well.

**Cost.** None.

**Test.** `TestUnusualRuns/paused_guest_after_an_agent_restart` in `test/qemu`.
