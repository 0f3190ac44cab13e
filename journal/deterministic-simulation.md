# One deterministic simulation for locations, handoffs, verdicts and leases

The first simulation covered locations and handoffs, with gateways that never died. Verdicts change whom a host waits for and start a lease's quarantine, so the four belong in one run.

Running the daemons under `testing/synctest` was considered and not tried: they use real sockets and epoll, and goroutine order would not follow a seed. `test/deterministic` calls the I/O-free state machines directly. The price is that it restates the glue: the mesh's peer table and verdict broadcast, the feed, and a gateway's self-fencing. A bug there is left to the tests on real processes. The store is one consistent state.

Each seed draws a fleet (1 or 3 control nodes, 1 to 4 gateways, 3 to 11 hosts) and runs about 2 simulated minutes: three faults that must cause no verdict, eight severe ones, convergence, and a kill that every node must learn of within 5 s. Verdicts are checked against a separate record of each host's true silence.

## Results

The simulation found no product bug. Seeds 0 to 1,999 pass, with 361,864 migrations, 9,373 verdicts and 2,503 reused addresses. A seed takes 0.1 to 0.2 s.

A later run of seeds 0 to 2,999 on 27ec689 had three failures of the final kill, and a change that only shifted the random draws had one at seed 187. There an agent restarted just before the control nodes were killed, and the observer that issued the verdict knew only its predecessor. The real agent answers a message for its predecessor with a Hello, and reads its gateways from its state file. The simulation had neither, and now has the first. Seeds 0 to 2,999 then passed.

`-safeguards` removes one safeguard at a time. Seeds that fail, of 40:

| Safeguard | Seeds |
| --- | --- |
| conditional cleanup | 40 |
| directory's epoch rule | 40 |
| epoch comparison | 40 |
| forwarding loop | 40 |
| silence queries | 40 |
| witness's own silence | 36 |
| stale acknowledgment | 31 |
| address is held | 29 |
| quarantine | 14 |
| deletion is final | 13 |
| majority of hosts | 8 |
| frozen observer | 5 |
| confirmation expiry | 2 |

Two removals passed at first:

- Counting a freeze as silence. A frozen process found the queued heartbeats in its socket before it could issue a verdict. The fault now also drops them, as a suspended machine does.
- Forwarding packets of an equal epoch. That change is harmless, because an epoch names one host. The test now forwards every epoch.
