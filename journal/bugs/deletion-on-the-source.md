# A deletion on a migration's source ended a living VM

**Found by** the independent test of the [previous fix](deletion-after-unused-offer.md).

**Symptom.** A QEMU migration to a destination with `-S` had completed. `delete` on the source ended the VM if the source's agent had restarted, or its QEMU process had not exited yet.

**Cause.** The destination announces nothing before its guest runs, so the other nodes still have the source as the owner. Only the forwarding role refused the deletion. That begins at the exit, lasts a minute, and is only in memory.

**Fix.** The source asks the destination whether it has a process for the VM, or has passed it on. It takes the destination from the offer, whose file now stays for an hour after the exit, or else from the announced pause. With an offer, silence is a refusal, which `withdraw` ends. Without one it is not, since a hypervisor that uses the API deletes a paused VM on the source after the destination's crash.

**Second fix.** The query has the guest's MAC address. A destination without a file looks for a process with `-incoming` and that address in its command line. The source keeps its offer beyond the hour while it is still the owner.

**What remains.** A source without its files has only the announced pause. If the destination is silent, that is also the state after the destination's crash, in which the API promises the deletion. If no pause was announced, it is that of a VM that was destroyed.

**Cost.** Two mesh messages. If the destination's agent is down or older, the deletion of a paused VM takes 1 s more, and after an offer it needs `withdraw`.

**Test.** `TestUnusualRuns/deletion_on_the_source` and `TestDeletionAfterTheDestinationHasLostItsFiles` in `test/qemu`; `TestOfferExpiresOnlyAfterItsDestinationOwnsTheVM` in `internal/host/hypervisor/qemu`. `hosts/deletion_after_lost_files.py` in `test/knownbugs` shows what remains.

**Later.** The rule in [host-deletion.md](../host-deletion.md) replaced this entry's remaining case and its reproduction.
