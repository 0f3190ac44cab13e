# A client hung if its five witnesses failed with its gateway

**Found by** the independent test of the history.

**Symptom.** With the control plane down and 6 of 16 gateways frozen, the other ten issued a verdict that the client never learned.

**Cause.** A gateway listed five others as witnesses, while a verdict needs only half of the fleet.

**Fix.** The list has a majority of the other nodes of each role, and at least five.

**Cost.** A longer Witnesses frame beyond 10 gateways. Each role's list ends at 2.7 KB, which is about 140 IPv4 endpoints.

**Test.** `gateway.TestWitnessesOverlapEveryQuorum`.
