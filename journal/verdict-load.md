# A verdict among slow hosts

## Problem

With 1,200 hosts starved on 4 CPUs, a dead gateway got no verdict within 30 s. Each of 35 observers asked all hosts every 250 ms, and confirmations expire after 1 s.

`TestVerdictInALargeFleet` runs the monitors of 1,200 hosts, 32 gateways and 3 control nodes on a simulated clock. A *starved* host runs every 50 to 300 ms. A *slow* one is starved and also handles only 60 messages a second, of which heartbeats take 32. Observers and the network have no limit, and nothing is lost. All figures here are from that model, not from processes.

## Options

1. **Poll in groups.** Observers rank themselves by ID XOR the suspect's ID, among those that they hear. Groups of 1, 2, 4 and so on ask all hosts, one measured round trip apart. A poll skips the hosts that confirmed within 0.5 s, and needs one unexpired confirmation, so it stops by itself when all answers are too late.
2. **Repeat a heartbeat after 1.5 s of silence**, not 250 ms after an unanswered one.
3. **State in the heartbeat that the sender hears no majority of the hosts.** Others leave it out of their ranking. An older node ignores the field, and polls at once as before.

Only reasoned about: an observer that announces its poll to suppress the others could do so forever while it reaches a minority. Confirmations that observers share would need signatures.

Medians of seeds 0 to 4. Each cell has the seconds from the kill until every node has the verdict, and the queries, confirmations and verdicts in thousands. The other failures begin 1 s after the kill. A cut-off observer still hears the other observers, which is the worst case for a ranking.

| Hosts, other failures | Before | 1 | 2 | 1 and 2 | All three |
| --- | --- | --- | --- | --- | --- |
| Idle | 2.86, 48 | 2.91, 6 | 2.86, 48 | 2.91, 6 | 2.91, 6 |
| Idle, 33 observers cut off | 2.92, 6 | 3.10, 7 | 2.92, 6 | 3.10, 7 | 2.92, 6 |
| Starved | 3.27, 51 | 3.30, 14 | 3.27, 51 | 3.31, 14 | 3.31, 14 |
| Slow | None in 30 s, 5,707 | None in 30 s, 604 | 4.02, 54 | 3.85, 18 | 3.85, 18 |
| Slow, 30 observers dead | 4.36, 166 | 4.43, 143 | 3.34, 20 | 3.34, 20 | 3.34, 20 |
| Slow, 17 cut off | 5.90, 186 | 5.18, 54 | 3.53, 40 | 3.53, 18 | 3.47, 19 |
| Slow, 33 cut off | 4.35, 22 | 5.07, 48 | 3.35, 16 | 4.19, 60 | 3.35, 16 |

All three are in use. Over 20 seeds the worst time was 3.99 s and the worst count 31,000. Run it with `go test ./internal/cluster/liveness -v -run LargeFleet -seeds 20`.

## What we had wrong

We blamed the queries, but option 1 alone gave slow hosts no verdict. The 32 heartbeats reach a host in one slot, so the last of them waited more than 250 ms and were repeated, up to four times a second. That needs no dead gateway. A late answer does not lengthen the time between two answers, so option 2 adds no load for a host that is merely behind.

Groups alone made the verdict up to 1 s later when the first ranks could not reach the hosts. Option 3 was added for that.

## Costs and limits

- An idle fleet's verdict is about 50 ms later, because the observer that suspects first may have to wait for its group.
- A host needs one loss fewer in a row to confirm the silence of a live gateway.
- An observer that cannot reach a verdict and does not say so still takes a rank: a control node without a way to the hosts, an older gateway, or one that still hears the suspect. By the rule, n such observers cost at most log2(n+1) round trips, of 50 to 500 ms each.
- Hosts whose answers take longer than 1 s allow no verdict. That is the design's rule.
- A control node that has not read the hosts from the store also takes a rank.

## Under loss

A review added 5% loss of every message to a copy of the model, and compared the monitors of 27ec689 with these. Each cell has the median and the maximum of the seconds until the first verdict. No run had a verdict on a live gateway.

| Fleet and failure | Seeds | Before | Now |
| --- | --- | --- | --- |
| 1 gateway, 1 host | 300 | 2.95, 3.46 | 2.95, 3.46 |
| 2 gateways, 3 hosts, no control node | 300 | 2.94, 3.36 | 2.95, 3.29 |
| 2 gateways, 4 of 9 hosts dead, no control node | 300 | 3.01, 3.44 | 3.01, 3.40 |
| 8 of 16 gateways killed together, 60 hosts, no control node | 60 | 2.84, 2.94 | 2.88, 3.00 |
| 15 of 16 killed together, 60 starved hosts, no control node | 60 | 3.08, 3.22 | 3.07, 3.25 |
| 16 gateways, 27 of 60 starved hosts dead | 60 | 3.20, 3.36 | 3.30, 3.51 |
| 2 gateways, 60 starved hosts, 5 control nodes that cannot issue | 200 | 3.07, 3.22 | 3.14, 3.69 |
| The same with 27 hosts dead | 200 | 3.38, 4.99 | 3.53, 5.30 |

In the last row, some node lacked the verdict after 5 s in one run before and in two now. In the row above it, that happened in one run before and in none now.

`TestKnownBugLossAmongDeadAndStarvedHostsDelaysAVerdict` rebuilds the last row on the present code, with the 27 hosts killed together with the gateway. There, 28 of 400 seeds take over 5 s, and the latest 9.05 s. The review's copy is not in the repository, so it is not known whether the model or the code makes the difference.

The later repeats leave five attempts instead of six before a host counts as unheard. Of 20 million samples of one gateway and one host, 30 were unheard at 5% loss (none before), and 2,937 at 15% (545 before). Such a gateway does not cover that host until the next answer. Faster repeats would restore the sixth attempt; that was only reasoned about, and rejected because it adds load to the hosts that are furthest behind.
