# One tenant could fill a gateway's slots for failovers

**Found by** the review of the documented issues.

**Cause.** A failover takes a slot while it waits for its holder's verdict, before anything shows that its session has ended. The slots were the gateway's free capacity, without a share for each tenant, so a modified client could take them all with old tickets.

**Fix.** A tenant has the same share of the slots as of the capacity: 31 for each that then remains free.

**Test.** `gateway.TestOneTenantLeavesSlotsForOtherFailovers`.
