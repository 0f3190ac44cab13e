# An old definition stranded a domain if an agent missed a cancelled migration

**Found by** the independent test of the [requested grants](void-grant-strands-guest.md).

**Symptom.** After `virsh migrate --xml` with an old file, the VM stayed unreachable if an agent had been down during a cancelled migration before or after it.

**Cause.** The source refused every request while its record had the cancelled migration's destination. That destination also discarded the answer, since a gateway had already given it the same grant. And a cancelled migration back made the source forget the departure.

**Fix.** The source answers the recorded destination, and another host once the recorded one denies having the guest. The requester discards a grant only if it has stated that epoch. A departure ends when the guest is here, not when a process is prepared.

**Second fix.** A source whose agent restarted after the migration's end had no record of the departure. The file now stays, marked as migrated, until the other nodes have another owner. That costs one write and one lookup for each migration, and prolongs [a former host's chance](revoked-offer-needs-source.md) to ask until then.

**Cost.** A former host can ask in these cases too.

**Tests.** `TestOldDefinitionAndAgentOutage` in `test/qemu`, and `TestKnownDestinationPrecedesOtherRequesters` in `internal/host/hypervisor/qemu`.
