# One tenant's waiting clients make the others poll, and show in their retry delays

**Found by** a review of the broker. **Cause.** The limit of waiting requests, and the time since a host's first refusal, were common to all tenants.

**Fix.** At the limit, a request replaces one of the tenant that has the most, if that has at least two more. A fixed share was rejected, because a host's loss often concerns one large tenant. The time since the first refusal is kept for each tenant and host. Each tenant's first client therefore starts at 250 ms.

**Test.** `broker.TestOneTenantsWaitersAndRefusalsDoNotAffectAnother`.
