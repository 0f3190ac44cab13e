# A gateway's costs that follow the fleet's size

## Problem

Every gateway hears every migration, exchanges messages with every host, and scans its peers and routes. The goal is that none of these takes more than 5% of its CPU time.

## Measurement

One gateway process with three loops and 18,750 sessions of the mix of `gentrix.yaml`, in a fleet of real hosts on separate machines, at 2,000 migrations a minute. Each row is one CPU profile of 15 s with 900 to 1,800 samples, so a share of 2% is uncertain by a fifth. Only the first two rows are from the same machine. Shares are in percent.

| Hosts, VMs | Commit | CPU, ms a second | Coverage probes | Heartbeats | Announcements with grants | Scans |
| --- | --- | --- | --- | --- | --- | --- |
| 1,200, 40,000 | aec9c2c | 915 | **5.4** | 2.9 | 2.6 | 3.1 |
| | 8f80dc8 | 745 | | 2.5 | 2.2 | 3.5 |
| 4,000, 130,000 | aec9c2c | 1,184 | **11.6** | **7.9** | 1.6 | **5.2** |
| | 6be2e93 | 803 | | **10.7** | 1.9 | 4.0 |
| `gentrix.yaml`, one of 32 processes with 9,400 sessions | 6be2e93 | 623 | | **7.7** | 3.9 | 5.0 |

"Heartbeats" includes the liveness ticks (at most 0.8), the silent addresses (0.1), and the reception and authentication of all control messages (1.1 to 3.7). "Scans" are the summary of heard hosts, the supervision, and two scans of the routes with sessions. The last two follow the gateway's own sessions and are about two thirds of it.

## Changes

- The heartbeats do the work of the coverage probes (`coverage.md`). Both together went from 76 to 19 ms a second with 1,200 hosts, and from 231 to 86 with 4,000.
- Peers are indexed by role. Listing them had taken 1.4% with 4,000 hosts.
- The silent addresses are computed only when the set of unheard peers changes. No earlier profile had shown that function, so this has no measured gain.

Announcements stay as they are. The guess that signed grants would make them the largest share was wrong: verification takes about 1%.

## Missed

Heartbeats still exceed 5% with 4,000 hosts, and with 1,200 if a node has two processes. An exchange costs about 15 µs on these machines, two thirds of it to send. A longer interval would delay verdicts and the end of coverage. Not tried: batched sends, and letting a guest's ACK stand in for a heartbeat, which would need hosts to count unauthenticated packets as signs of life.

A silent path's probes also follow the fleet's size, and took part in a collapse (`fleet-scale.md`).

## Failed runs

The first three rows' workloads had a verification of only 3 s, in which one gateway had to close all sessions and open one for each overlay. They ended with unfinished sessions, unreachable overlays and infinite stalls. Their profiles precede that. Two runs with 4,000 hosts had all three control nodes on one machine, started their VMs 35 to 50 s late, and were discarded. The fourth row's run had 30 s and three control machines, and every count was zero. Its gateway's tunnel was saturated, with a stall p99 of 341 ms.

## Batched heartbeats, and scans only after a change

- Heartbeats are built without allocations and sent in batches.
- The mesh has a version of its contacts. The summary of heard hosts and the silent addresses are computed only when it changes.
- Stalled sessions are counted from the watched VMs, not from all routes.

Commit d84ed36, from the merged profiles of the gateway machines, at 2,000 migrations a minute. One machine's profile samples the tick of 50 ms unevenly, so the single profiles above are less certain than stated. Shares are in percent.

| Hosts | Sessions in a process | CPU, ms a second | Heartbeats: the mesh's tick, reception | Announcements with grants | Other control messages | Scans |
| --- | --- | --- | --- | --- | --- | --- |
| 1,200, 32 machines | 9,400 | 573 | 3.2, 1.5 | 3.6 | 2.2 | 0.4 |
| 1,200, 16 machines | 9,400 | | 2.7, 2.1 | 4.3 | 3.1 | 0.5 |
| 4,000 | 11,100 | 638 | **9.3, 4.8** | 3.2 | 4.1 | 0.2 |

"Other control messages" includes the reception and authentication of announcements. On this slow network, a migration is announced about six times instead of three.

Scans fell from 5.0%. **Batching shows no clear gain.** Heartbeats alone take 4.7% with 1,200 hosts, but the earlier 7.7% included the other control messages, and by that definition the share is 6.9%. With 4,000 hosts they take 14%, or 90 ms a second against 86, so the goal is still **missed**. That is 22 µs for each host and second at both sizes.

| Option | Verdict |
| --- | --- |
| An interval of 2 s | Rejected: it uses up the margins of P3 and P4. |
| Data in place of a heartbeat | Rejected: too few hosts have traffic with one process in every second. |
| Each gateway covers a part of the hosts | Not built. It is the only option whose cost stops following the fleet, and it changes the quorum of a verdict. |
