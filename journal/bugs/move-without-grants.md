# A move was unprovable after a restart of every node

**Found by** the review of the journal.

**Symptom.** A VM migrated while the control plane was down, and then all agents and gateways restarted. The directory kept the former host until `vm place`.

**Cause.** The grants since the last placement were only in memory.

**Fix.** After each failed report, and at its exit, the agent puts the grants of its unreported arrivals into the state file. Reports, offers and handoffs include them until a placement voids them. Saving at each arrival would add kilobytes of writes to every migration.

**Cost.** Those writes during an outage of the control plane. The proof is still lost with the state file, or if the agent is killed before a report has failed, together with every gateway.

**Test.** `TestMoveOutlastsTheRestartOfEveryNode` in `test/qemu`.
