# A domain's end was missed after an unsaved or unseen arrival

**Found by** the independent test of hosts.

**Symptom.** With 3 s for each fsync, the destination's agent was killed after the sessions had resumed, and the domain was destroyed before its restart. The VM stayed `running`. A domain that arrived and ended while that agent was down could not start there without `vm place`.

**Cause.** Only the agent's file led to a stop. In the second case the directory also still had the source as the owner, and the offer had ended with the process.

**Fix.** The answer to the report of a shut-off domain names a VM that the directory has on that host. The agent stops it if the gateways agree and libvirt's reason says that a guest has ended. It does not after a placement, which may name a host with an old definition.

The source tells the directory of a migration that no destination claims. The directory then accepts a new run from any host, if its process has started after that migration. A copy that ran before stays refused. The independent test of this fix started a leftover definition, which ended the living guest's run. So the control node first asks every other host, and needs a denial from each agent that has read all its domains.

**What remains.** After an unseen arrival, the VM stays `running` until that start. A shut-off definition on the destination equals one on a former host: libvirt gives both the same reasons, and no time. Believing it would end a living guest's sessions whenever its destination's agent is down.

**Cost.** Once such a guest has ended, a host that knows the domain's UUID can begin a run. It learns that only from the XML, and a former host could [request a grant](revoked-offer-needs-source.md) already. One store write for each such migration.

**Tests.** `TestEndOfAnUnrecordedRun` and `TestStaleCopyLeavesAnUnseenGuestAlone` in `test/qemu`; `TestOnlyALaterStartFollowsAnUnclaimedMigration` in `internal/control/directory`. `hosts/stop_after_unseen_arrival.py` in `test/knownbugs` shows what remains.

**Later.** The rule in [host-deletion.md](../host-deletion.md) replaced this entry's remaining case and its reproduction.
