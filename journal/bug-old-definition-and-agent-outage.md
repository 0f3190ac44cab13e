# An old definition stranded a domain if an agent missed a cancelled migration

**Found by** the independent test of the [requested grants](bug-void-grant-strands-guest.md).

**Symptom.** After `virsh migrate --xml` with an old file, the VM stayed unreachable if an agent had been down during a cancelled migration before or after it.

**Cause.** The source refused every request while its record had the cancelled migration's destination. That destination also discarded the answer, since a gateway had already given it the same grant. And a cancelled migration back made the source forget the departure.

**Fix.** The source answers the recorded destination, and another host once the recorded one denies having the guest. The requester discards a grant only if it has stated that epoch. A departure ends when the guest is here, not when a process is prepared.

**What remains.** A source whose agent restarts after it has seen the migration's end has no record of the departure. Keeping one would also prolong [a former host's chance](bug-offer-key-in-xml.md) to ask.

**Cost.** A former host can ask in these cases too.

**Tests.** `TestOldDefinitionAndAgentOutage` in `test/qemu`, and `TestKnownDestinationPrecedesOtherRequesters` in `internal/host/qemu`. `hosts/old_definition_after_source_restart.py` in `test/knownbugs` shows what remains.
