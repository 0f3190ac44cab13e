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
