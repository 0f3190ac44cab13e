# One window and one scheduler for each path

## Problem

In fc94469, one migration of a Linux VM with 18,000 busy sessions stalled for 8 to 16 s. The destination's socket dropped 200,000 datagrams, the guest counted 35,000 timeouts and 175,000 duplicate segments, and another tenant there waited 5 s. A host at four times its usual load delivered 14 to 39% of it, and stayed collapsed afterwards. There was a resume queue, a backlog estimate, an ACK hold, a retransmission budget, a deferral limit and a recovery interval ([hot-vm-resume.md](hot-vm-resume.md)). None bounded what is in flight to a host. All six are gone.

Unless noted, figures are from rented virtual machines with 8 AMD EPYC cores, each role pinned, Linux guests with BBR. Their speed varies by about 30% from run to run, and a process's first touch of memory is slow. "16 gateways" share the one or two cores that a single gateway has otherwise.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What frees the path's window? | The agent's receipt. An ACK also implies delivery of all earlier packets, and half a window in 200 ms needs no proof. Saturated round trips need 1 probe for 600 packets, an upload 1 for 29,000. | Only guests' ACKs: in an earlier prototype, a healthy server that replies after 30 ms had a median of 491 to 863 ms. |
| What is the queueing delay? | The smaller of the round trip above its minimum, and the time since the two sockets were empty. | The round trip alone, by reasoning: a longer route looks like a queue for ever, and raising the base lets loops ratchet each other up. |
| How are downloads bounded? | A window update costs the data that it permits, in both existing windows. | By reasoning: a budget of outstanding grants, which paced or idle guests never return; equal small windows, which cost TSO; delaying receipts for a full TAP queue, with which one guest slows every tenant. |
| An agent without receipts? | It gets no probe. The window is freed each millisecond, and the VM's window remains. 10,000 sessions stalled for 0.73 s (one run). | Its answers to location probes: they carry no position. |
| When is a silence followed by a resume? | Only if the answered probe is 100 ms younger than the first unanswered one. | Always: that retransmits everything to an agent that was only slow. |

## What each later change gained

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| The VM's window, 1,000 downloads, one run each. Another tenant's p99 with 1 and 16 gateways; shells on the VM after a resume | 87 and 584 ms; 181 and 1,169 ms | 19 and 216 ms; 50 and 471 ms | Yes |
| The same, 18,000 sessions. A namespace guest has no queue behind the agent. | 1.12 s | 1.17, 1.80 s | |
| The fleet's loops share 4 MiB, instead of starting with 1 MiB each. Seeds of `TestPathSimulation` with 16 or more loops in which another tenant waits over 150 ms | All 33 | None of 100 | Yes |
| Small messages precede ACKs that are younger than 40 ms. Median of the worst stall of a netstack VM with 1,500 sessions, on four machines | 83, 38, 35, 56 ms | 59, 37, 36, 39 ms | Yes |
| The same with 18,000 sessions, six runs | 0.64 to 1.45 s | 0.67 to 1.33 s | |
| Bulk turns toward clients shrink with the queue. Median of each download's longest gap among 1,000 | 360 to 450 ms | 120 to 165 ms | Yes |
| They share 150 ms of the loop's measured rate, instead of 64 MiB. The same with 16 gateways | 630 to 880 ms | 230 ms | Yes |
| The agent leaves closed connections out of a handoff. Another VM's stall beside one with 60,000, four machines | 20, 18, 15, 42 ms | 8, 9, 9, 13 ms | Yes |
| An urgent turn also carries the connection's waiting data. 18,000 and 2,500 sessions | 1.12, 1.27 s; 0.47, 0.51 s | 1.58, 1.22 s; 0.47, 0.51 s | No |
| A fixed window of 1 MiB, 2,500 sessions | 0.47, 0.51 s | 0.47, 0.47 s | No: it would limit a path of 10 ms to 90 MB/s |
| An initial window of 4 MiB, at 1% loss and 10 ms | 1.22, 1.17 s | 1.12, 1.17 s | No |
| At most 64 or 128 KiB of open window for each download. Another tenant's p99 with 16 gateways, five runs each | 166 to 431 ms | 128 to 758 ms | No |

## Wrong guesses

- **Shells beside 1,000 downloads had a median of 146 ms in the first run.** The VM's window looked guilty, so sparse connections may now fill it twice. But the guest's core had no idle time, on a machine whose memory was untouched, and the next run had 2 ms without that change. It stays because a scripted test shows the case; its gain is not measured.
- **After some resumes, half of 1,000 downloads had gaps above 1 s.** The guess was that paced guests leave window updates unanswered, which shrinks the VM's window. The gaps also occurred without that window. The rule that a prompt answer to later data clears an earlier wait stays on the same terms. The guest's send buffers had filled the machine's TCP memory to its first limit, which is a possible cause.
- **Small windows that grow faster, and four turns for each window,** were meant to even out 16 gateways. Medians fell from about 380 to 330 ms, which is within the noise.
- **Gaps of 6 to 10 s with 16 gateways** were no unfairness. `ss` showed a window of 32 bytes from a restart, and a persist timer that our repeated window updates kept restarting. Zero windows had been rare before downloads waited for turns ([linux-guest-timers.md](linux-guest-timers.md)).

`TestPathSimulation` found one more fault, in 2 of 200 seeds. A connection whose tail loss probe waited on a silent path took the whole cut as a round-trip sample, and then repaired one loss in 500 ms. Such an ACK now gives no sample.

## The gateway itself

- With downloads under control, the tunnel socket has a short standing queue and is never empty. The delay probe took that for an overload, at a real delay of 7 ms. A receipt now also proves that earlier datagrams were read.
- In the host overload, the gateway's cores saturate before the host's does. Another tenant then waited in the kernel's epoll queue: a p99 of 268 ms in one run. The loop now fetches all events and lets tenants take turns, and the benchmark's version of that load has 63 ms.
- An overloaded gateway refuses the tenants whose cost is at least half of the cost-weighted mean. The plain mean would include innocent tenants as soon as there are many small ones. If those tenants have less than half of the cost, the overload is general and all are refused, as before.
- The first version counted costs only after a long delay, to save CPU time. Under the race detector on two cores, another tenant was still refused, probably because the starved loop had not yet returned a count. It now always counts, in the route.

## The loss tests

`TestSequenceNumbersWrapUnderLossAndReordering` and `TestLostWindowUpdate` run at an MTU of 1,500 again, and pass with longest stalls of 274 and 444 ms. The first takes 177 s for the upload and 104 s for the download, because Reno halves its window at each random loss. Ignoring losses while the receipts show no queue would be faster, but receipts do not see a switch's queue.

## Result

Three runs of each `make bench` scenario, alternating on one machine. The new version is b7235dc, with other changes of the same time, and with the shorter handoff for `closed_connections`, whose pairs ran on three machines. Times are in ms.

| Figure | fc94469, 1 gateway | New | fc94469, 16 gateways | New |
| --- | --- | --- | --- | --- |
| 18,000 sessions, longest stall | 8,313, 8,666, 8,926 | 839, 668, 657 | 10,520, 7,987, 8,894 | 763, 900, 778 |
| Another tenant's p99 | 1,745, 2,786, 1,908 | 31, 24, 25 | 3,607, 2,459, 3,771 | 37, 31, 31 |
| 10,000 sessions | 3,185, 988, 1,123 | 384, 376, 427 | 4,872, 1,172, 5,483 | 430, 517, 494 |
| 2,500 sessions | 762, 595, 657 | 342, 409, 266 | 229, 293, 299 | 275, 256, 227 |
| 1% loss and 10 ms | 548, 517, 630 | 532, 568, 510 | 472, 513, 488 | 444, 495, 453 |
| Delayed ACKs, median | 32.0, 50.4, 32.0 | 33.0, 32.4, 31.6 | 32.0, 31.9, 31.5 | 33.7, 32.6, 32.4 |
| Their p99 | 46, 121, 38 | 50, 38, 37 | 38, 39, 39 | 102, 84, 50 |
| Host overload, goodput in % | 39, 14, 19 | 99, 98, 98 | 30, 23, 25 | 98, 98, 99 |
| Recovery | None in 20 s | 500, 500, 750 | None in 20 s | 750, 750, 500 |
| Another tenant's p99 | 15,442, 23,237, 14,611 | 63, 64, 72 | 36,016, 88,791, 81,636 | 270, 266, 249 |
| Closed connections, another tenant's stall | 577, 555, 578 | 14, 11, 17 | 194, 904, 110 | 32, 149, 19 |
| The busy tenant's failed connections | 0 | 0 | 9,913, 16,149, 13,591 | 26,159, 33,708, 15,562 |
| Small segments, another tenant's failed dials | 85, 49, 44 | 0 | 0, 0, 29 | 0 |
| Its p99 | 72, 39, 48 | 20, 20, 21 | 530, 571, 751 | 111, 128, 121 |
| 1,000 downloads, longest gap | 1,890, 856, 2,397 | 1,110, 982, 822 | 1,913, 2,769, 2,300 | 2,160, 1,980, 2,544 |
| Another tenant's p99 | 204, 82, 799 | 51, 61, 52 | 923, 764, 922 | 496, 583, 740 |

## What is still missed

- **A hot VM's stall is near the CPU time of its backlog.** Samples of 100 ms show the guest's or the load generator's cores at 100% for most of the drain. In the final runs, the guest alone needed 379 to 655 ms for 18,000 sessions.
- **Sixteen gateways on one core.** Each has 6% of it, and its socket held up to 9 MB, so gaps exceed 2 s among 1,000 downloads. The worse runs were those in which the gateways' memory grew, which suggests page faults or garbage collection. That is not confirmed. Neither is the cause of the two rows that got worse there: the p99 with delayed ACKs, and the failed connections.
- **A fifth of `storm.yaml`, with hot VMs of full size,** gained little. Over both phases of three runs, the p99 went from 2.5-7.8 to 3.4-5.8 ms, and the maximum from 50-107 to 41-79 ms. Paths alone changed neither. Nothing was lost there before, and the simulated guest handles all packets on one goroutine.
- **CPU time.** In six alternating runs, the medians were 32,000 against 31,300 round trips per CPU-second, 6.7 against 8.9 Gbit/s up, and 5.7 against 5.7 down, with overlapping ranges. Nine earlier runs of an intermediate version had 40,800 against 33,400 round trips, while the commit that added paths had 37,400 against its parent's 36,800. A profile puts 3.7% of a saturated loop in the package, and 0.3% in bulk transfers. In the storm, the gateway took 96 to 100 µs for a message instead of 91 to 95. So the cost is probably a few percent.

## Sixteen gateways on one core, again

These runs used one machine with 32 cores, most of them busy with other work.

**The gaps among 1,000 downloads were one round of turns.** A log of every gap above 1.3 s showed windows at their minimum, so that four updates of 14 KB were outstanding, and answers after 110 to 160 ms. A round of 62 downloads then takes 15 such round trips. A download that has waited over 250 ms now gets a smaller update. In a scripted test the wait falls from 1.71 s to below 1 s. The scenario's longest gap was 873, 963 and 2,116 ms before, and 832, 875 and 719 ms after. The slow state arises only in some runs, so three runs do not prove that it is gone.

**The failed connections are a saturated core.** In profiles, the gateways used 96% of it in both versions, with 9,000 context switches a second and no function that differed much. With nine cores, neither version failed a connection in three runs, nor in one run on a reserved core. Why the new version refuses more in saturation (15,805 against 10,803 in that pair) is not known.

**The p99 with delayed ACKs is still worse.** The core is again at 94 to 96%, where a few percent of CPU time decide the tail. But a log also showed flows waiting for the path's window, which grows only after such a wait, while the scheduler made round trips 10 to 40 ms long. We tried growing it up to 1 MiB whenever a receipt covers half of it. Median and p99 in ms, alternating on reserved cores:

| Version | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| fc94469 | 42.1, 136 | 31.8, 41 | 31.5, 39 |
| Current | 38.7, 142 | 52.7, 155 | 33.2, 69 |
| Earlier growth | 44.7, 109 | 33.7, 96 | 32.2, 45 |

It was not kept: the gain is within the spread, and larger windows at a resume were not measured. With nine cores for the gateways, the p99 was 37, 44 and 180 ms for fc94469, and 40, 120 and 37 ms now, each worst run with a generator lag of 38 to 64 ms.

## All scenarios on d84ed36

[docs/paths.md](../docs/paths.md#figures) has the table. Both sets ran at once, while other measurements used the machine's other 12 cores.

**One of three runs of `hot_vm_18000` with 16 gateways took 2,358 ms.** The host's busiest core worked for 1,094 to 1,745 ms in those stalls, against 790 to 837 with one gateway, and every other role needed more time too. Alternating runs afterwards, in ms:

| Cores of the 16 gateways | 90b0973 | d84ed36 |
| --- | --- | --- |
| 6 | 1,626, 1,052, 1,196 | 1,420, 1,403, 1,312 |
| 2 | 919 | 1,102 |

They neither show nor exclude a regression. Both versions are slower with more cores for the gateways. Our guess is that idle gateways answer each receipt at once, so the agent's one receiving goroutine gets smaller batches. That is not measured.

| Missed goal | Cause |
| --- | --- |
| Hot VMs | In the median run, the busiest core works for 75 to 89% of the stall. That is 1.1 to 1.3 times the floor, and the goal is 1.2. |
| `multi_segment`, p99 of 83 to 160 ms | Each resume moves 5.4 MB in each direction, and the simulator's delay sends every datagram alone. That took half of the gateway's and the host's CPU time, on saturated cores. One run without the delay had 33 to 45 ms. We left the scenario as it is. |
| `closed_connections`, 9 to 33 ms | The goal is at the level of an ordinary resume here: the busy VM's own shells took 8 to 9 ms. A profile of the 20 ms after each resume had 2 ms in the hypervisor, 4 ms in the gateway and most cores idle. The run with 33 ms is unexplained. |
| Another tenant in `host_overload` and `many_downloads`, with one gateway | The gateway's cores are saturated. Tenants take turns in clients' sockets, but an answer waits in the one tunnel socket. With four more cores for gateways, both meet the goal. Iterations of a quarter of the size gained nothing (83 against 71 ms, in one run each on too few cores). |
| `cut_off_host` with 16 gateways | Probably the 2 cores on which those clusters ran. With 3 cores, one run after 15 s took 37 ms. |

**The two regressions with sixteen gateways on one core are saturation.** In `delayed_ack`, fc94469 had medians of 43, 40, 62 and 38 ms there, and this version, before its cheaper heartbeats, 54, 87, 67 and 64. Windows of 8 MiB gave 68 and 64, so the windows are not the cause. The profiles differ by a few percent, on a core without idle time. In `closed_connections`, one more pair failed 27,476 connections on fc94469 and 23,100 now, which reverses the earlier order. About 40% of that core replicates connections to the backups. With five cores, neither scenario breaks a limit.
