# After an unused offer, both hosts refused to delete a VM

**Found by** the independent test of hosts.

**Symptom.** A QEMU guest was offered, but never migrated. After `stop` and `quit`, `delete` failed on both hosts, and each named the other.

**Cause.** The stop announced a pause, and the exit turned that into forwarding. A forwarding host refused every deletion.

**Failed attempt.** If only an exit had caused the forwarding, the host asked the gateways and the directory, and deleted the VM while they had it as the owner. The independent test of that fix then deleted a living VM: after a completed migration to a destination that has not started its guest, the source looks the same. A deletion is final, and the refusal ends with the forwarding, so the attempt is undone. It stays for a libvirt domain whose destination has stated that it has no copy.

**Fix.** The source [asks the destination](deletion-on-the-source.md), and deletes the VM if that has no process for it.

**Tests.** `TestDeletionAfterAnUnusedOffer` in `test/qemu`, and `TestUnusualRuns/deletion_on_the_source` for the attempt's regression.
