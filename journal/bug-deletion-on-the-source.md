# A deletion on a migration's source ended a living VM

**Found by** the independent test of the [previous fix](bug-deletion-after-unused-offer.md).

**Symptom.** A QEMU migration to a destination with `-S` had completed. `delete` on the source ended the VM if the source's agent had restarted, or its QEMU process had not exited yet.

**Cause.** The destination announces nothing before its guest runs, so the other nodes still have the source as the owner. Only the forwarding role refused the deletion. That begins at the exit, lasts a minute, and is only in memory.

**Fix.** The source asks the destination whether it has a process for the VM, or has passed it on. It takes the destination from the offer, whose file now stays for an hour after the exit, or else from the announced pause. With an offer, silence is a refusal, which `withdraw` ends. Without one it is not, since a hypervisor that uses the API deletes a paused VM on the source after the destination's crash.

**What remains.** The deletion still succeeds if the destination has lost its files, or if the source has no offer any more and the destination is silent or the pause was never announced.

**Cost.** Two mesh messages. If the destination's agent is down or older, the deletion of a paused VM takes 1 s more, and after an offer it needs `withdraw`.

**Test.** `TestUnusualRuns/deletion_on_the_source` in `test/qemu`. `hosts/deletion_after_lost_files.py` in `test/knownbugs` shows what remains.
