# A tenant's limits across the fleet

## Problem

`--max-sessions` and `--max-mbit` are for a tenant, whose sessions are on any gateway. Published sessions pass no broker. All figures are from four cores of a machine that other work kept at a load of about 100.

## Sessions

Only the chosen option was built. The others failed on paper.

| Option | Flaw |
| --- | --- |
| The limit divided by the number of gateways | A limit of 2 on 3 gateways, or any uneven load, refuses sessions below the limit. |
| Counts in the periodic reports | A burst gets the remainder once at each gateway. With the other gateways' counts removed from the chosen design, 20 of 24 simultaneous sessions got in where 6 should. |
| Count first, then confirm with a majority of control nodes | Exact from above, but contenders see each other and all give up. Published clients do not retry. |
| Leases of spare sessions | Saves the round trip, but must take unused ones back before it may refuse. |
| One arbiter grants each session (chosen) | One round trip for each session of a limited tenant |

The arbiter is the ready control node with the lowest name. It needs no election and no store: a disagreement only lets a few sessions too many in. Each gateway has one call in progress for each control node, so a count and a grant never overtake each other, and simultaneous sessions share a call. The other control nodes get the same changes up to 200 ms later, and can take over at once. A restarted one decides only after it has heard every gateway, or after 3 s.

The name alone was not enough. With one gateway cut off from only the first control node, the others kept asking that node, which never counted the gateway's new sessions and forgot its old ones after 30 s: 8 sessions were open under a limit of 4, for as long as the cut lasted. Each control node now states how many live gateways it has not heard for 5 s, and the lowest count comes before the name. Counting the heard gateways instead would change the arbiter briefly whenever one starts or dies.

Without any control node a gateway decides by its last known counts. Refusing would turn an outage of the control plane into one of every limited tenant.

| Connect and first echo of a published session, 1,000 in a row | Median of each run |
| --- | --- |
| Without a limit | 2.27, 1.33, 0.98 ms |
| With a limit | 2.86, 1.80, 1.54 ms |

## Bandwidth

The first plan delayed the credit and the window, which needs no timer in the data path. But every session's window is free, and a guest that closes forces out the delayed acknowledgments, so short sessions would have had no limit. Not reading the client's socket would have held back its heartbeats and credit. So the pacer sits at the two points where a session already waits for a turn: the output to the client, and the TCP's allowance.

A token bucket that each event loop drains at its tick starves all loops but the first on a shared thread. Instead a session sends first, and then waits until the rate has covered all bytes up to its own. That orders the sessions of all loops without a queue, and an idle session's next message does not wait. The first version stored that wait as a time. A session that had started under its gateway's smallest share then kept a wait of seconds after the share had grown. It now stores a byte position.

The first bound of 5 s on a wait counted the earliest bytes as covered whenever the backlog exceeded 5 s of the rate. Once one turn of every session exceeded that backlog, each turn ended another session's wait, and only the timer of 100 ms limited them: 400 uploads under a limit of 1 Mbit/s sent 238 MB in about 25 s. The bound now leaves the latest bytes uncharged, and the same run sent 7.1 MB, which is about two segments for each session in 5 s.

The arbiter divides the rate by max-min fairness over the gateways' demands, four times a second.

| Limit in Mbit/s | Sessions | Upload | Download | A shell's round trip beside them, median and worst |
| --- | --- | --- | --- | --- |
| 1 | 1 | 0.98 | 0.99 | 0.9 and 1.6 ms |
| 10 | 100 on 3 gateways | 9.7 | 9.9 | 17 and 114 ms |
| 100 | 100 on 3 gateways | 96 | 100 | 0.8 and 73 ms |
| 1,000 | 1 | 1,018 | 1,015 | Not measured |

Each row is one run. The first measurement of the last row gave 474 Mbit/s, because it included the generation of its 500 MB of random bytes. With each gateway using the whole limit, four sessions on three gateways had 49 Mbit/s instead of 24.

A tenant without a limit pays one atomic load for each turn. One stream, six alternating runs each, in Gbit/s:

| | Before | After |
| --- | --- | --- |
| Upload | 5.3 to 6.8, median 6.4 | 4.9 to 6.4, median 5.5 |
| Download | 5.1 to 6.8, median 5.3 | 4.7 to 6.9, median 5.8 |

The machine's noise exceeds any difference, so a cost of a few percent would not show.
