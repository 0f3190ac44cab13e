# A transfer moved sessions out of their VM's zone

**Found by** the independent test of transfers and failovers.

**Symptom.** After one gateway's restart, 44 of 100 sessions were in other zones, and the loss of one of those reset 4 to 18.

**Cause.** The planner weighted successors only by their free capacity.

**Fix.** It applies the brokers' rule of headroom, for which a capacity answer also states the whole capacity. The first transfers wait for the answers of all gateways with a zone, because the first answer would otherwise get a whole batch.

**What remains.** A client chooses the gateway for a failover without regard to zones.

**Cost.** A silent gateway with a zone delays a drain's start by 250 ms. A successor of 0.2.0 counts as empty while it has room.

**Test.** `TestPlannerKeepsSessionsInTheirZoneUntilItsHeadroomIsUsed` in `internal/gateway`.
