# A tenant's share of the sessions

One member opened 400 idle sessions on three gateways with 100 each. It got all 300, and no other tenant could connect. Handshakes, memory and CPU were already shared by tenant, but the session count was not.

## Options

The figures are what one tenant gets of a process with 19,488 sessions, which is the capacity at 20,000 descriptors. They follow from each rule; only the last was built and run.

| Rule | One tenant | Verdict |
| --- | --- | --- |
| A configured limit for each tenant | Any | No protection by default, and no default suits both 1 and 6,000 tenants. It can be added on top. |
| Capacity divided by the active tenants | 19,488, then less | The first tenant has everything before the second appears, so it needs eviction. Open sessions outrank new ones. |
| As many as then remain free, as for memory | 9,744 | Halves the capacity of a fleet with one large tenant |
| A fixed reserve for tenants below a threshold | Any | Two constants. Tenants just above the threshold are shut out by the large one. |
| 15 sessions for each free one | 18,270 | Built first. The benchmark's `idle_cpu` puts 18,750 sessions of one tenant on one process, and its `session_capacity` up to 37,500 on two. |
| **31 sessions for each free one** | 18,879 | Chosen |

A tenant with `n` sessions is admitted if `n <= 31 * (free - 1)`. The `- 1` gives the last session only to a tenant that has none, which also holds at a capacity of 2. A tenant at its share cannot take what another returns, until more than 1/31 of its own count is free again. Thousands of small tenants still fill a process.

The check is in the gate, which tickets, conditional tickets and published ports all pass. Gateways report the 32 largest tenants that are at their share. Brokers then leave those gateways out of that tenant's offers and DNS answers, so its attempts find the gateways that have room and cost the others no handshake. The existing list for overload was not reused, since its reason, `overloaded`, tells an operator to add CPU.

## Limits

- The remainder is 609 sessions in this example. A second greedy tenant takes 31/32 of it, and a few more take the rest. Only an operator creates tenants.
- One member can still use its own tenant's whole share.
- A tenant with a fraction `s` of a process's capacity is refused once less than `s / 31` is free.
