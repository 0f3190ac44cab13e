# Slow downloads could not fail over once their tenant had used its memory share on the survivors

**Found by** the independent test of the system's limits.

**Symptom.** One tenant had 50 slow downloads on each of three gateways with `--memory-mib 256`. After a kill, 44 of 49 ended with `gateway_lost`.

**Cause.** A failover was imported like a transfer, within the tenant's share. Slow readers keep their windows until that share is spent, and a refused failover has no holder to stay with.

**Fix.** A failover may take its tenant beyond the share, until a sixteenth of the gateway's budget is left. That rest keeps the failovers of other tenants' small sessions possible. The tenant's windows then do not grow until it is within its share again. The tester's script lost 0 of 58.

**Limit.** The bytes must be somewhere, and the survivors' own are acknowledged to their guests. So no failover is possible beyond the budget.

**Test.** `loop.TestOnlyAFailoverExceedsItsTenantsMemoryShare`.
