# The whole fleet on separate machines

All runs used virtual machines with a 1,500-byte MTU and a user-space tunnel; see `multi-machine-runs.md`. Each was run once. The first series took 688 core-hours. The second took 377. The third took 441. The fourth took 488. The fifth, at the end of this file, took 875 and has the current figures.

## gentrix.yaml

The file was unchanged, with 48 gateway machines, 36 or 40 host machines and 24 client machines. Stalls are in ms, at 200 and 2,000 migrations a minute.

| Run | Cores of a gateway, host, client machine | Stall p99 | Stall maximum | Promises |
| --- | --- | --- | --- | --- |
| 1 | 4, 4, 4 | 68, 59 | 479, 432 | 2,550 sessions never closed: `split-client-hello.md`. |
| 2 | 6, 6, 8 | 59, 184 | 2,242, 2,437 | Two maximums above 2 s, 1 lost session, 3 false EOFs. |
| 3 | 4, 4, 4 | 76, 71 | 1,533, 298 | All held, all counts zero. |

In run 2 the hypervisor took up to 5.2 of one client machine's 8 cores. All 32 listed samples above 600 ms belonged to that machine, and so did the four counts. Those were closes and EOFs recorded up to 5 ms before their cause on another machine. The checker compared the two clocks as if they were exact; it now allows their error bound there, and a test shows that 1 ms more still counts. Nobody else has reviewed that change, and run 2 was not checked again with it. Nothing in the product was changed for the two stalls.

**The stall goal is missed, and this environment cannot show whether the product meets it.** Frames without any migration took 39 to 41 ms one way at p99, the load generator lagged by 11 ms, and two fifths of the samples are round trips. More cores did not remove that: the stolen time grew with them. The 1,533 ms belong to the VM with 2,500 sessions, whose maximum in that phase was 479 and 557 ms in the other runs. That sample was not diagnosed.

## Control-plane restart

It took 7.7 to 11 s under load, against 1.4 s in the benchmark. A profile showed 36% of a control node's CPU time in handshakes of retrying clients, and 9% in one serial listing of the store, two thirds of which counted the remaining keys for each page. The simulator had also tripled the store, with a token for each client machine and tenant. With shared tokens and pages of 100,000 keys it takes 2.9 s. The two changes were not measured separately.

## Faults from outside

A sixteenth of `gentrix.yaml` (18,750 sessions, 4 gateways) ran on 13 machines with 240 migrations a minute. Every count was zero, and all 4,190 confirmed writes of a concurrent writer were present at the end.

| Fault | Stall p99, maximum in ms | Result |
| --- | --- | --- |
| None | 21, 23 | |
| A gateway's machine cut off silently for 15 s | 109, 174 | 4,706 sessions reset within 3.8 s at clients and 4.0 s at guests. |
| Power cut of one control node, later of all three for 4 s | 24, 35 | Writes paused for 5.3 s, in the second case only. |
| Nothing from one gateway to the control nodes for 14 s | 23, 3,219 | The maximum is a deferred probe that fell into the next fault. |
| Nothing from 25 hosts to one gateway for 7 s | 3,236, 12,818 | Sessions waited, and none was lost. 12.8 s fits the guest's backed-off retransmission, which the design allows. One frame was 41 s late, which reaches into the next fault and was not diagnosed then; see [packet-loss.md](packet-loss.md). |
| 1% loss from gateways, hosts and clients, 20 ms from gateways | 272, 592 | |
| Clocks of eight machines set 2 h ahead or 10 min back | 18, 44 | No effect. |
| One control node's disk full for 17 s | 19, 22 | It kept running. etcd preallocates its log, so probably no write failed. |
| A control node replaced by an empty machine | 16, 38 | Writes paused for 1.2 s. The new node was ready 0.7 s after its start. |
| A new process on each gateway in turn, SIGTERM to the old one | 13, 40 | Each was ready within 0.3 s. The old ones exited after their last session. The same binary served as the new version. |

The checker flags the two stalls above 2 s and the four exits, since it has no fault type for them.

In another run without migrations, a machine with 25 hosts was cut off and lost power, and its 839 VMs were reported lost 2.7 s later. Their sessions were reset within 8.2 s, no other session was lost, and the hosts restarted from their disks without bringing a VM back. That machine's result file was written by hand. The clients were not told of the loss and kept dialing deleted VMs, so that run's `unreachable_overlays` (86) and reconnect time mean nothing.

## Stampede

`stampede.yaml` on 43 machines, with three for each gateway node: all counts were zero, and 20,094 sessions were back 1.8 s after their reset. Other sessions had a p99 of 57 ms (goal 50; 15 before the kill), while the load generator lagged by 24 ms. Connect p99 was 79 ms (goal 50).

## Migration rate

With 300,000 sessions, the rate doubled every 20 s from 2,000 to 64,000 a minute. No migration failed and no session was lost. The stall's median went from 11 to 16 ms, and its p99 was 59 ms at 32,000 and 74 ms at 64,000. The run preceded the ClientHello fix, which caused stalls of up to 127 s, and the first phases were noisier than the last. So it shows no limit up to 64,000 a minute, and no more than that.

## Toward 1,000,000 sessions: failed

4,000 hosts, 56 gateway processes and 130,000 VMs started in 8.6 s. Heartbeats were 4,000 packets a second each way for a gateway, and 56 for a host, which needs no redesign.

The sessions were mostly idle, 41,700 on each of 24 client machines with 4 cores. That was too many. From about 800,000 sessions, 13 of those machines fell behind and retransmitted 14,000 to 27,000 segments a second, while the other 11 stayed below 2,000. 955,400 sessions were open after the ramp-up. A third of new attempts failed, frames waited for minutes, and 378,129 connections had not closed by the end. After a gateway kill, guests were reset within 3.6 s, but overloaded clients took 31 s and more. No session was lost, no byte was misdelivered, and there was no false EOF.

Not diagnosed: the overload never receded. Packets to the control nodes tripled, and gateways dropped 2.4 million datagrams. A client that misses heartbeats probes its gateway and asks for verdicts, so the `client` package may feed its own overload when one process has thousands of sessions. The next run needs twice the client machines.

## Second series

"Network" is the round trip of ICMP echoes to the gateway machines. Times are in ms.

### 300,000 sessions, 40,000 VMs, 1,200 hosts

`gentrix.yaml` on 116 machines, twice. Each of the 16 gateway nodes ran three processes on three machines, because one machine's tunnel saturates below a node's 55,000 packets a second. In both runs every count was zero and every promise held. The latency goals were missed: the network's own p99 is above the goal for the stall.

| Phase | Run | Stall p50 | Stall p99 (goal) | Stall maximum (goal) | Network p50, p99, maximum |
| --- | --- | --- | --- | --- | --- |
| 200 migrations a minute, 1,006 pauses | 1 | 9 | 55 (20) | 514 (200) | 2.6, 28, 231 |
| | 2 | 13 | 107 (20) | 952 (200) | 3.8, 46, 1,822 |
| 2,000 a minute, 2,018 pauses | 1 | 9 | 82 (20) | 1,062 (200) | 2.9, 43, 291 |
| | 2 | 13 | 112 (20) | 431 (200) | 4.1, 42, 195 |
| Faults, 543 pauses | 1 | 10 | 105 (100) | 668 (2,000) | 3.1, 40, 309 |
| | 2 | 13 | 115 (100) | 376 (2,000) | 3.7, 38, 247 |

The maximums of the first phase are of a VM with 2,500 sessions. 16% and 47% of the samples are round trips instead of one-way times, since the clock error exceeded 2 ms.

| | Worse of the two runs |
| --- | --- |
| Traffic | 280,000 messages a second, 2.8 Gbit/s |
| Gateways | 28 cores in all, 21.4 KiB for each session |
| Control nodes | 1 core each on average |
| A gateway node with 19,000 sessions is killed | Reset within 0.27 s at clients and 3.6 s at guests. All reconnected 1.9 s after their reset. |
| Its machines are lost silently | Reset within 3.2 s. All reconnected 2.8 s later. |
| Restart of all control nodes, until all are ready | 5.4 s |
| Connect, with two TLS handshakes | 48 ms at the median, 291 ms at p99 |

### 1,000,000 sessions, 130,000 VMs, 4,000 hosts

One run on 156 machines, with 56 gateways on a machine each. The sessions were those of `gentrix.yaml`, but 93% of them idle or silent shells. They opened at 5,900 a second. Every count was zero and every promise held, in 65 s at full size.

| Phase | Pauses | Stall p50, p99, maximum | Network p50, p99, maximum |
| --- | --- | --- | --- |
| 200 migrations a minute | 38 | 14, 56, 88 | 5.8, 33, 160 |
| 2,000 a minute | 738 | 13, 58, 118 | 6.0, 34, 149 |
| A gateway is killed | 211 | 15, 98, 168 | 5.8, 32, 120 |

Gateways used 17.1 KiB for each session. Each gateway machine used 2 cores, its tunnel included, for 21,000 packets a second each way, of which 4,000 are heartbeats with hosts. The killed gateway's 17,871 sessions were reset within 0.54 s at clients and 3.5 s at guests, and reconnected 1.6 s later. Starting the fleet and registering all overlays, VMs and services took 72 s.

### Startup

1,200 hosts, 40,000 VMs in the store, and 16 gateways with 2 cores each. Times count from the start of the processes.

| Started at once | Runs | Control nodes ready | Gateways ready | All gateways ready and hearing all hosts |
| --- | --- | --- | --- | --- |
| 3 gateways | 1 | | 1.1 to 1.6 s | 1.7 s |
| All gateways | 1 | | 1.0 to 1.6 s | 1.6 s |
| All control nodes | 1 | 1.8 to 1.9 s | They stay ready. | 2.0 s |
| Every node | 4 | 1.1 to 2.2 s | 2.3 to 3.9 s | 5.0 to 5.4 s |

The last row **misses** the goal of 2 s. There a gateway first waits for its address lease, 1.4 to 1.7 s, and then for the directory. Two of the three control nodes were timed. In the other rows, the control nodes did not [hold the handshakes of hosts](../docs/control-store.md#disk-use-and-timing) during their start.

### Migration rate

The same fleet with 30,000 sessions and no hot VM, in one run with 15 s at each rate. Every count was zero.

| Migrations a minute | 200 | 2,000 | 8,000 | 16,000 | 32,000 | 64,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Stall p50 | 7 | 7 | 8 | 8 | 10 | 38 |
| Stall p99 | 16 | 25 | 25 | 30 | 73 | 1,053 |
| Stall maximum | 16 | 33 | 44 | 70 | 825 | 3,422 |
| Network p99 | 9 | 9 | 9 | 11 | 23 | 46 |

The stall rises between 16,000 and 32,000 a minute, and at 64,000 it breaks the promise of 2 s. Every gateway receives two announcements for each migration, so more gateways do not raise that limit, whereas faster ones should.

### The network, measured apart from the product

The simulator's `network_round_trip` takes the shortest of several exchanges with the idle first machine, so it showed 3 to 4 ms at p99 under any load. This time each host and client machine also sent 25 ICMP echoes a second to the gateway machines, which the kernel answers and timestamps. The tunnels still carry the product's packets and share its cores, of which about half were in use.

| Run | Gateway machine, packets a second in | ICMP p99 | Stall p99 |
| --- | --- | --- | --- |
| A tenth of the sessions, 2,000 migrations a minute | 7,000 | 9 | 25 |
| An eighth of the fleet, two machines for each node | 28,000 | 9 | 22 |
| The same, one machine for each node | 55,000 | 38 | 59 |
| `gentrix.yaml`, run 1, at both rates | 20,000 | 28, 43 | 55, 82 |
| `gentrix.yaml`, run 2 | 20,000 | 46, 42 | 107, 112 |
| 1,000,000 sessions | 21,000 | 34 | 58 |

The stall's p99 was 1.5 to 2.8 times the network's in each of these, and its path has three or four tunnel crossings. So the network alone misses the goal of 20 ms at full size. That does not show that the product would meet it on a good one. The same machines differed by a factor of two between runs 1 and 2, with a baseline ICMP p99 of 18 and 53 ms. Run 2 was of a slightly later commit, and 17 of its machines were ready up to 0.4 s after the start time.

The network does not explain the maximums. The VM with 2,500 sessions had 514 and 952 ms, after its restore in the stand-in had taken 114 and 141 ms too long. One ordinary session had 1,062 ms. None of these was diagnosed.

### One machine for each gateway node: failed

An eighth of the fleet had just fitted, with its tunnels at 0.9 cores. The whole of `gentrix.yaml` on 16 gateway machines with 6 cores did not. At 35,000 packets a second, in the ramp-up and before any drop, the ICMP p99 from hosts was 280 ms. Then the tunnels dropped up to 70% of the gateways' output, and most echoes were lost. The run was stopped 60 s after the ramp-up, without a check. Goodput had fallen far below what the tunnels could carry: one process sent 100,000 packets a second to guests and received 8,000. `control-message-overload.md` has the part that was fixed, and the run was not repeated.

### 1,000,000 sessions

With 48 client machines instead of 24, and after the changes to the client, the overload of the first series did not occur. The two were not tried separately. The run was shorter, and had no control-plane outage and no rate above 2,000 a minute.

### Full disks and a power cut

A sixteenth of `gentrix.yaml` on 15 machines, with 240 migrations a minute and a writer that imported 200 VMs at a time. Every count was zero, and the longest stall was 122 ms. Each control node listed all 42,400 confirmed VMs at the end. The checker flags three exits of control nodes, which were restarts before the ramp-up that moved their data to the small disk.

| Fault | Result |
| --- | --- |
| One control node's disk full for 30 s | It exited within 0.4 s, waited after its restart, and was ready 0.7 s after space was freed. No write failed. |
| All three disks full for 30 s | Only one member needed more space. It exited, and was ready 2.1 s after space was freed. The other two kept the quorum. |
| The disk of 18 hosts full for 95 s, with a gateway kill | Every agent's state writes failed, were counted and were retried. Guests were reset within 3.4 s. |
| A machine with 18 hosts and 601 VMs is cut off, its hosts are killed 0.2 s later, and it loses power 8 s after that | Their sessions were reset within 8.4 s, with the workload's delayed feed, and the clients moved to other VMs. The hosts restarted from their disks with no VM. |

The first attempt started 10 s late through a mistake in its script, with control nodes that were restarted during the compressed ramp-up, on machines with 2 cores. It had 551 silent hangs, whose first example is an attempt in the ramp-up without a result in 10 s, and one stall of 2,041 ms. Neither was diagnosed. There two members ran out of space, so the store had no quorum for 31 s. All three were ready 1.9 s after space was freed, with all 36,800 confirmed VMs. Three members that fail together were not observed.

That power cut also emptied the simulator's own `cluster.json`, which it does not sync. The second attempt ran `sync` after the start.

### Not fixed

Any enrolled host can report any VM's location. A rule such as "only the previous owner or the named destination" fails when the source dies before its report, and would not cover announcements, which work without the control plane. Only a handoff that its source signs would close this, which is a new protocol. `docs/guarantees.md` states that hosts are trusted.

## Third series

Commit 6be2e93, with path windows, grants, MTU discovery, the new quorums and separate users. Grants close the gap under "Not fixed". The full-size runs had 36 host machines and 40 client machines with 4 cores, and control machines with 8. Each host and client machine sent 50 ICMP echoes a second. Only one run at an eighth of the size preceded them (a5412c3, every fault of `gentrix.yaml`, all counts zero), so **none of the faults below was fixed**. `fleet-cost.md` has the costs that follow the fleet's size.

Not run: 1,000,000 sessions, a sweep of goodput against load at the network's limit, 17 to 31 gateway machines (a node's processes need equal shares), a second `gentrix.yaml`, and packet traces of single resumes.

### 16 gateway machines: collapsed again

The gateways now receive 2.9 and send 2.7 packets for each message, against 3.2. A node thus needs 50,000 and 46,000 a second, and its tunnel carries about 54,000. One gateway machine alone, with 7 peer machines, had carried 56,000 at an ICMP p99 below 20 ms, which misled. With about 90 peers, echoes from hosts took up to 5 s before the first migration, and 18% were lost.

| Phase | A gateway machine's packets a second: in, out, dropped | Output, Mbit/s | Interactive frames a second, delivered at any later time |
| --- | --- | --- | --- |
| Needed | 50,000, 46,000, 0 | 211 | 272,000 |
| Baseline | 54,000, 55,000, 66 | 159 | 261,000 |
| 200 migrations a minute | 46,000, 57,000, 7,900 | 122 | 202,000 |
| 2,000 a minute | 39,000, 60,000, 18,000 | 100 | 141,000 |
| Faults | 40,000, 55,000, 18,000 | 94 | 112,000 |

**Goodput does not hold at the network's limit**: 73 of 194 GB arrived. There were 312,034 silent hangs, of which about 286,000 are attempts without a result, and clients were reset after 84 s or never. Clients' machines saturated too. No session was lost, no byte was misdelivered, no verdict was false, and guests were reset within 4 s.

What the counters show of the cause:

- **Probes of paths** grew from about 190 to 14,300 a second for each machine, a fifth of what it tried to send, and each asks for a receipt. A machine had 7,200 paths (6 loops, 1,200 hosts), and a silent path repeats its probe every 50 to 200 ms without limit. The design assumed that few paths are silent at once. That cost follows the fleet's size.
- Packets toward guests rose from 16,100 to 17,300 a second, although far less data arrived.
- A path's window shrinks only for queues in sockets, and each path has too little traffic to fill it. Nothing controls the sum of a gateway's paths, which share its link.
- Clients that hear nothing ask for verdicts. Control machines went from 2,700 to 100,000 packets a second, and the gateways get such queries too.

Not tried: one probe budget for each loop, a longer backoff while many paths are silent, and a window for the whole gateway that follows the round trip. None would make this load fit, since it needs 93% of the tunnel. For that, guests' packets (1.7 for each one toward them) must become fewer.

### 32 gateway machines: every promise held

At 200 and 2,000 migrations a minute and with faults, the stall p50 was 9, 11 and 11 ms, the p99 56, 53 and 79, hot VMs' p99 189, 297 and 171, and the maximum 563, 442 and 404. Resets took 3,998 ms. Gateways used 70 µs for each message and 23.5 KiB for each session. Reconnects took at most 4.1 s.

| Missed goal | At 200 and 2,000 migrations a minute | Cause, as far as known |
| --- | --- | --- |
| Stall p99 of 20 ms, and 10 ms without a migration | 56, 53; 32, 33 | The network's p99 is 26 ms. |
| Stall p99 within 1.25 times that of other frames | 1.74, 1.59 | A sample is the worst of several frames, and 45% of the samples are round trips, since the clocks' error was 3 ms. The other figure is one frame, one way. Half of the samples above 52 ms (243 of 468) come from a frame that was scheduled over 100 ms after the resume. The product's share was not separated. |
| Hot VMs within 3 times; maximum of 200 ms | 5.9, 8.9; 563, 442 | See below. |
| Connect p99 of 100 ms | 164 | Not diagnosed. A connect has several round trips on that network. |

The ten worst pauses, from their records and the echoes during each stall. Every guest ran within 13 ms of its resume time.

| Stall, ms | Frame, after the resume | Observed | Conclusion |
| --- | --- | --- | --- |
| 563 | Hot database, 2.7 KB answer, 73 ms | Median of that pause 91 ms; echoes to the gateway up to 140 ms | Partly the network. The rest is unexplained. |
| 442 | Hot database, 5.2 KB answer, 54 ms | Median 96 ms; echoes from the new host up to 87 ms | Probably 2,500 sessions' backlog through one host process with one processor |
| 404 | Hot frontend's upload, 391 ms | Median 115 ms; echoes up to 62 ms | The probe waits behind 1.6 MB from the blackout. |
| 396, 323, 300 | Idle shells, at 14.8 s, 11.9 s and 0 | One gateway machine, 0.7 to 1.4 s after another's kill; its echoes took up to 702 ms | The reconnects fill that machine's tunnel. |
| 264 | Push, 1.3 s | 4 s after a gateway's loss; the tunnel dropped packets, echoes up to 194 ms | The same |
| 255, 238 | Download at 2.1 s, shell at 0 | 0.2 s after the kill; both ends' median echo was 15 to 28 ms instead of 4 | Probably the same |
| 194 | Database, 4.3 s | The hypervisor took 1.1 of the host machine's 4 cores | Probably a descheduled host process |

### Two gateway nodes lost at once

At 2,000 migrations a minute, with 37,500 sessions on their four machines. Verdicts came after 3.1 to 3.5 s, and guests were reset within 3.9 s.

| Users in one client process | Clients' reset | Late resets | Stall maximum | Other frames' p99 over 15 s; before | Network p99; before |
| --- | --- | --- | --- | --- | --- |
| 3,750 | **9.1 s** | about 1,400 | **5.7 s** | 406; 38 | 78; 29 |
| 2,540 | 4.1 s | 0 | 969 ms | 327; 35 | 135; 28 |

In the first run, 76 of 80 client processes reset all sessions within 4.8 s. The other four lagged as a whole by 2.2 to 5.7 s, while the second process on each of their machines did not. A process has one processor for its users' verdict queries, and the queries continue while it is late. So the second run had 59 client machines and the same workload. The client's cost of a query is the product's, and was not reduced.

The goal that other sessions' p99 at most doubles is **missed** by far. The handshakes fill the surviving tunnels, whose own p99 rose up to fivefold. Admission limits CPU time, not packets.

### A third of the hosts cut off

The same two runs then lost 12 of 36 host machines, for 13 s and 10 s by their echoes. The checker has no fault type for that. It reports the waiting sessions' stalls, the failed migrations, and 138 and 144 `assignments_without_coverage`, whose listed examples all began in the cut's first 0.2 s. No session was lost and no gateway ended.

- The p99 of frames toward the other hosts was 31 and 28 ms during the cut, and 134 and 157 ms in the 5 s in which it ended, against 30 to 40 before. That **misses** the goal. 100,000 connections resume at once, and tunnels dropped packets.
- Recovery was not immediate. One traced session's request arrived 3.4 s after the cut's end. Samples of up to 13 s for resumes after the cut are round trips from a request in it: the worst one's answer arrived 0.1 s after its resume. Only that one was traced.
- The second run left **two guest connections** open, with no session at a gateway. Not diagnosed.
- In the first run, **two downloads** delivered 11 KB/s for the remaining 40 s, so 7.7 MB never arrived. That reproduces on one machine: 30 downloads of 550 KB/s, 2 ms of delay, two of five hosts cut off for 7 s, and 25% loss for 4 s around the cut's end. A capture shows that the gateway acknowledges each segment at once with a window of 400 KB, and that the gVisor guest sends two segments for each retransmission timeout. 13 and 12 sessions did not finish, 7 with fc94469, and none with RACK disabled in the guest. It was not tried with a Linux guest, and the guests keep RACK.

## Fourth series

Commit d84ed36, with the changes of `saturated-link.md`. Every count of the checker was zero in all four runs. Times are in ms, and bold figures break a promise.

| Sessions, gateway machines | Phase | Stall p50 | Stall p99 | Hot VMs' p99 | Stall maximum | p99 without a migration | Network p99 | Reset |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300,000 on 32 | 200 migrations a minute | 7 | 43 | 231 | 564 | 21 | 17 | |
| | 2,000 a minute | 6 | 40 | 975 | 1,282 | 21 | 17 | |
| | A node killed, one lost, the control plane down | 7 | 50 | 196 | 430 | 27 | 17 | 3,957 |
| 300,000 on 16, at the network's limit | 200 a minute | 14 | 142 | 387 | 1,454 | 109 | 74 | |
| | 2,000 a minute | 15 | 158 | 231 | 996 | 123 | 79 | |
| | A node killed, one lost, the control plane down | 16 | 355 | 465 | 1,207 | 317 | 153 | 4,095 |
| 300,000 on 32, at 2,000 a minute | Two nodes lost at once | 9 | 208 | | 672 | 123 | 25 | 4,235 |
| | A third of the hosts cut off for 10 s | 11 | **2,358** | | **4,788** | 21, then 58 | up to 121 | |
| 1,000,000 on 90 | 2,000 a minute | 22 | 141 | 497 | 1,426 | 72 | 52 | |
| | A node lost | 22 | 158 | | **35,230** | 88 | 60 | 4,483 |

The runs with 300,000 sessions had 23 or 24 host machines and 22 to 25 client machines. That is a third fewer than in the third series, so hosts and clients had less CPU time, and stalls do not compare exactly.

| Run | Delivered | Gateway CPU for a message | Memory for a session | A gateway machine's packets a second: in, out | Connect p99 | Reconnect maximum |
| --- | --- | --- | --- | --- | --- | --- |
| `gentrix.yaml`, 16 machines | 193 GB, all | 62 µs | 22.2 KiB | 43,000, 48,000 | 371 ms | 4.3 s |
| `gentrix.yaml`, 32 machines, with packet captures | All | 74 µs | 22.1 KiB | 21,000, 23,000 | 117 ms | 4.4 s |
| 1,000,000 sessions, 90 machines | 261 GB, all | 87 µs | 21.2 KiB | 29,000, 32,000 | 296 ms | 2.3 s |

### 16 gateway machines: every promise held

Probes of paths stayed at 259 a second, against 14,300. The tunnels used 0.8 to 0.9 of their one core. Weights by congestion gave the nodes 11,900 to 20,600 sessions.

There is no reserve. Two runs of earlier commits of this series show that:

- With two nodes lost and a third of the hosts cut off, and without the weights, three tunnels saturated. Nothing collapsed or hung, but the stall p99 was 366 ms before any fault, the maximum was 27 s, and there were 165 `assignments_without_coverage`.
- A short run with weights on slower machines had a stall p99 of 222 to 245 ms, maxima of 2.2 and 4.5 s, and 37 `assignments_without_coverage`. Its verification of only 15 s ended with 16 leaks and 480 undelivered bytes.

### 32 gateway machines: the goals for stalls are missed

| Goal, at 200 and 2,000 migrations a minute | 32 machines | 16 machines | Third series, 32 machines |
| --- | --- | --- | --- |
| Stall p99 within 1.25 times that of other frames | 2.03, 1.89 | 1.30, 1.29 | 1.74, 1.59 |
| Hot VMs within 3 times | 11, 46 | 3.5, 1.9 | 5.9, 8.9 |
| Maximum of 200 ms | 564, 1,282 | 1,454, 996 | 563, 442 |

The stall p99 fell, but other frames' fell more. **Hot VMs got worse.** A phase has only a few of their pauses, and it was not separated whether the smaller number of host machines or the product caused that.

The ten worst pauses, from packet captures on the gateway machines. Times are ms after the resume.

| Stall, ms | Session | Capture | Conclusion |
| --- | --- | --- | --- |
| 1,282 | Hot database | The guest filled its window of 64 KiB at 191. The gateway's next packets left at 522 and 807, and data continued at 907. The guest's retransmissions then started a restart probe at 1,242. | The window update waited for its turn in the VM's queue. |
| 564 | Hot database | The request reached the gateway late. One packet of the answer came at 313, and further data left at 357 and from 517. | The queue behind the VM's backlog, and a late client |
| 430 | Hot upload | The guest's ACKs began at 287. | The probe waits behind 1.8 MB. |
| 188 | | The guest's data arrived at 27 and was relayed at 176. | The gateway was busy just after another's kill. |
| 124 | Hot upload | First ACK at 72, next data at 155 | The backlog |
| 113 | | The client's data waited 100 ms in the gateway. | The same gateway, after that kill |
| 109 | | The guest ran 99 ms late. | The host machine |
| 108 | Download | The gateway forwarded continuously, and the client's ACKs were missing for 109 ms. | The client machine or the network |
| 107 | | The guest answered at 105, despite retransmissions. | The host machine |
| 106 | Database | 250 kB of answers were in transit, 3 s after the resume. | Not the migration |

### Two nodes lost, then a third of the hosts cut off

The checker now judges a cut (`host_partition`). Every count was zero, also `assignments_without_coverage`, and no connection leaked.

- 37,470 sessions were reset within 4.2 s and reconnected within 4.0 s. Other frames' p99 rose from 20 to 123 ms, against 35 to 327 before, and the network's from 15 to 25. The goal that it at most doubles is still **missed**.
- 8 of 24 host machines were cut off for 10 s. Other frames' p99 was 21 ms in the cut, and 58 in the 5 s after it, when the network's was 121. That **misses** the same goal.
- **The promise of recovery broke.** 2,167 of 56,108 streams continued late. Toward guests the p50 was 374 ms, the p99 3,039 and the maximum 4,868; toward clients the maximum was 7,377. The returning machines were saturated by the backlog of 10 s. Each normally sends 15,000 packets a second. They sent 46,000 to 79,000 in the first second, about 54,000 (the tunnel's limit) in the next two, and were back to normal after 3 to 8 s. For 4 s they had 3.1 to 3.3 busy cores and 0.4 to 0.7 stolen of 4. So no timer delayed the recovery as a whole. An idle shell's data has no priority over that backlog, and waited up to 2.7 s in the listed examples. Single streams were not traced, so pacing or a guest's backoff may add to the longest delays.

### 1,000,000 sessions

The mix of `gentrix.yaml` with 130,000 VMs, 4,000 hosts and 20,000 overlays, on 90 gateway machines, 84 host machines, 76 client machines and 3 control machines. After a ramp-up of 150 s, it ran 145 s at 2,000 migrations a minute, and lost a gateway machine at 116 s. **The intended five minutes were not run.** Every count was zero over 1,548,002 sessions and 4,902 migrations. 7,836 attempts were refused with `resource_exhausted`; the listed examples are from an overloaded broker in the ramp-up.

**One stall of 35.2 s broke P1.** It is the probe of a download of 1.6 MB/s, sent in a blackout of 744 ms that ended 1.6 s before another gateway's loss. The download caught up after 40.2 s and delivered every byte. The sample may be a round trip, whose answer waits behind the download's backlog. Its gateway machine also had the second worst stall, with 0.4 to 1.0 stolen cores and echoes of up to 225 ms. The likelier cause is the pacing of transfers on a congested gateway, which is new in this series: that machine had the fleet's highest `congestion_rate` at 60 s (330, against a median of 1), though only 37 at 140 s, and the stall ended 4.6 s after the load did. The other candidate is the guest's loss recovery. There is no capture, so neither is shown. The worst frame without a migration took 6.9 s, which was not examined.

A first attempt failed and cost 50 core-hours: it allowed one minute for the startup, which takes 125 s. Probably the 253 machines that poll for the list of tenants slow the registration.

## Fifth series

Two questions need more than one machine, since 300,000 sessions saturate 32 cores:

1. Does `gentrix.yaml` reach a stall p99 of 20 ms and a maximum of 200 ms with reattachment and transfers, also while its gateways are rebooted in turn (`gentrix-reboot.yaml`)? That needs the 32 gateway machines of the fourth series.
2. Do 1,000,000 active sessions keep every promise through a storm and a zone's loss (`zone-loss.yaml`)? The surviving two thirds of the gateway machines must carry all of them, which takes about 100 tunnels. A run of 280,000 sessions on the first question's machines rehearses it.

**Both answers are no.** `docs/capacity.md` has the table. The network was three to five times as noisy as in the fourth series: its p99 was 52 to 168 ms against 17, and the hypervisor took up to 4 cores of a client machine. No older version ran beside these, so the two series do not compare.

### The rehearsal: 280,000 sessions lose a zone

30 gateway machines, 30 host machines and 24 client machines. 80% of the clients reconnect at once, and the others within 3 s.

| | Every client searches all gateways | [The count of transfers](redirects.md#a-search-for-each-client-of-a-crashed-gateway), first version |
| --- | --- | --- |
| Last reset of a client; of a guest | 32.6 s; 3.8 s | 12.1 s; 3.5 s |
| Longest stall | 25.5 s | 8.1 s |
| Network p99, 10 to 20 s after the loss | 3,326 ms | 47 ms |
| Sessions that degraded gateways moved | At least 5,512 | 0 |
| Reconnects | All within 48 s | **Over half never** |

The fix made the last row worse. All 99,000 clients now reached the two brokers within seconds, whose tunnels then took 50,000 to 100,000 packets a second and completed almost no handshake. Admission sheds CPU load, and cannot shed packets. A fallback ticket does not help, since the simulated users turn to other VMs. The resets were still late because each client process, with 1,400 affected users, was 8 s behind.

### gentrix.yaml

| | 3b2b42c7 | With the count, and [the budget for TCP queries](queries-on-a-shared-link.md) |
| --- | --- | --- |
| Client machines that saturated their links | Three, until the run's end | Three, for 8, 80 and 133 s |
| Lost sessions | **186** | 0 |
| Last reset after a kill; after a machine's loss | 26.8 s; some never | 3.9 s; 4.1 s |
| Silent hangs | 22,464 | 1,595 |
| Assignments without coverage; leaked sessions | 30; 13,303 | 20; 1 |

The episodes that we looked at began while the hypervisor took 3 to 4 of the machine's 6 cores. Such a machine's echoes then took up to 58 s, so its tunnel queues far more than a router would, and no query's answer arrives in time. The second run preceded the review of the budget, which allows a few more queries.

### Reboots

The same code. Each node got SIGTERM 15 s after the previous one, and 424,479 transfers lost nothing. A restarted node is empty, so the last ones held 32,000 sessions and needed 10 to 24 s. The longest stalls, 5.7 and 7.2 s, coincide with two client machines whose echoes took seconds. The checker also reported 1,057 sessions on a drained node. Probably one of its two machines had restarted while the other still drained.

### 1,000,000 sessions

1731d567 on 256 machines. After the rehearsal, the clients' reconnects were spread over 90 s. That did not suffice.

The first attempt cost 110 core-hours without a session: 255 machines listed 20,000 tenants twice a second, and the registration had not ended after 220 s. The fourth series had guessed that cause, and we had not acted on it. Without those polls, the whole startup takes 90 s.

- **The storm** had 7,946 migrations in 70 s. Of its 20 worst pauses, 19 stalled sessions of one gateway, for 5 to 9 s. One session of another stalled for 38 s. Neither was traced.
- **Verdicts** on the 32 lost gateways were issued from 3 to 13 s after the loss. Some surviving tunnels dropped packets by then.
- **For the next 50 s the client machines used 4.4 cores each, and sent a quarter of their usual packets.** The generator's lag was 60 s at p99, and counts in every stall. There is no profile. One guess: a late verdict voids the witnesses' counts, so 1,500 users in each process began a search of 95 gateways, far beyond its 20,000 descriptors. The other: the simulator recomputes its table of 130,000 VMs after each of 44,000 deletions.
- The brokers' links were saturated from then on, and 16,785 of 20,000 overlays accepted no session in the verification.
- Guests were reset after up to 48 s in the four faults that we read. That was not traced.
- Four sessions, which a degraded gateway moved in the last 30 s, had not ended or received their last 3,556 bytes.

Not tried: a search whose concurrency is bounded in the process, a count that outlasts a late verdict, and more than three control nodes. A run with real users' CPUs would need about ten times the client machines.

## Sixth series

One question: at full size, where does the time of a stall go, and why are the last sessions last? That needs the 90 machines of the fifth series, with counters on each. It took 44 core-hours. [where-the-time-goes.md](where-the-time-goes.md) has the answer.

## Seventh series

The client now paces its retries, and transfers and failover have changed. Two questions need more than one machine, since 300,000 sessions saturate 32 cores:

1. Does every promise hold in `gentrix.yaml` and `gentrix-reboot.yaml`, and are the stall's p99 and maximum within twice those of the network's round trip? That needs the 90 machines of the fifth series.
2. Do 1,000,000 sessions keep every promise in `zone-loss.yaml`, whose clients reconnect at once, and are they back in twice the time that the brokers' links need? A run of 280,000 sessions on the first question's machines rehearses it. The full size follows only if that passes.

Five small machines first test the scripts that collect counters, profiles and captures, because two earlier series lost a run to its setup.

**The first answer is: nearly without reboots, and no with them. The second is no:** the rehearsal failed, so 1,000,000 sessions did not run. There were 32 gateway machines and 30 host machines with 4 cores, 24 client machines with 6, and three control machines with 6. Each row is one run, and no older version ran beside them. No run lost a session or delivered a differing byte.

### The rehearsal: 280,000 sessions lose a zone

| | 6c02e495, with 16,384 ports on each client machine | 101f318d, with 44,616 ports | The same with one `Client` for each user, and the link shaper |
| --- | --- | --- | --- |
| Last reset of a client; of a guest | 130 s; 4.0 s | 9.1 s, 4,427 late; 4.3 s | 18.6 s |
| Longest stall | 117 s | 1.4 s | 4.9 s, and 40.7 s of a hot VM before the loss |
| Reconnects | | **The brokers' links stayed saturated**, and 4,794 overlays accepted no session | All 105,054: 12.4 s at the median, 29.7 at p99, 51 at most |

- **The clients' minute without CPU time is explained.** Both guesses of the fifth series were wrong. A profile put 92% of the client machines' time in `bind`: each query has a UDP socket of its own, the machine's ports ran out, and the kernel searched the whole range for each attempt. Real users do not share an address by the ten thousand, but a large program that uses the library can. The later runs have a wider range, and the socket for each query remains.
- **A backoff must outlast the attempt.** The simulated users make each attempt with a new client, as a script with `ovgate connect` does. They offered up to 110,000 packets a second to links that carry 50,000. A temporary change, which kept one `Client` for each user and called `Dial`, let all return. We did not keep it, because it would soften the workload. The product needs a backoff in the file that holds the fallback tickets. That was not built.
- **The limit** of the reconnects is about 9 s: 105,054 requests of 8 or 9 packets in each direction, on two links of 50,000 packets a second. The median was 1.4 times that, and the last 5.7 times.
- The stall of 40.7 s was on a host machine with 2.4 of 4 cores stolen. The [link shaper](link-shaping.md) of that build stalled hot VMs on one machine too, and was removed. We cannot tell the two causes apart.

### gentrix.yaml

| | 6c02e495, with packet captures | db2e2a3a |
| --- | --- | --- |
| Stall p99 in the three phases, in ms | 586, 233, 227 | 225, 259, 388 |
| Echo p99 | 67, 55, 43 | 93, 117, 114 |
| Longest stall; longest echo | 1,499; 893 | 1,476; 1,253 |
| Hot VMs' p99 | 144, 136, 83 | 158, 210, 198 |
| Late resets after the kill; the last | 16; 6.6 s | 23; 5.3 s |

Those resets were the only broken promise in both. No client machine saturated its link, as three did in each run of the fifth series. The late resets were not traced. [where-the-time-goes.md](where-the-time-goes.md#second-measurement) divides the stalls.

The series took about 495 core-hours, of which runs that we aborted and waits between runs were a part.

### Reboots

| | With the link shaper | db2e2a3a, without the nine machines that lost most CPU time |
| --- | --- | --- |
| Sessions that had not ended after the verification | **5,130 late, and 1,614 still open three minutes later** | 0 |
| Bytes that had not arrived by then | 181,292,343 | 0 |
| Longest stall; longest gap of a transfer | Unbounded | 3.9 s; 11 s |
| Longest drain | 48 s | 24 s |
| Assignments without coverage | 0 | 2 |

In the first, the hypervisor took 2.4 of the 4 cores of one gateway machine, and its tunnel's queue grew to between 50 and 109 s. It became degraded, and got sessions again when that ended. After the load had stopped, about 45% of what it received were clients' polls, SYNs and RSTs. The client takes 4 s for the longest possible answer, so beyond that its rate no longer falls. The four sessions of the fifth series were also on a degraded gateway, and may have been late in this way. That is a resemblance, not a trace.

The second run is not a fix: it had better machines. Its gap of 11 s was also on a machine that became degraded, and whose link dropped packets. Both runs reported sessions on a drained node, as the fifth series did.

## Eighth series

Since the seventh series, the client's backoff outlasts its process, its rate falls beyond answers of 4 s, and gateways check each guest for a rollback after a move. None of that has run on more than one machine. The questions are those of the seventh series, on the same 90 machines: does every promise hold in `gentrix.yaml` and `gentrix-reboot.yaml`, does the check for a rollback reset any of 300,000 healthy sessions, and do 280,000 sessions recover from a zone's loss? 1,000,000 sessions follow only if that rehearsal passes.

**The first answer is: all but six late resets, and a p99 of 2.0 to 3.7 times the network's. The second is: they recover, but with late resets,** so 1,000,000 sessions did not run. Each workload ran once, with b22538df, and no older version ran beside it. The machines lost 6 to 10% of their CPU time, against 15 to 20% in the last run of the seventh series, so the two do not compare. The three runs had 1,731,676 sessions and 8,465 migrations, and lost no session and no byte. So the check for a rollback reset none. The series took 213 core-hours.

| ms | `gentrix.yaml`: 200 a minute; 2,000; faults | `gentrix-reboot.yaml`: 200; 2,000 | The rehearsal: storm; zone lost |
| --- | --- | --- | --- |
| Stall p99 | 116; 82; 115 | 166; 73 | 77; 123 |
| Echo p99 | 59; 29; 34 | 45; 36 | 41; 45 |
| Times the echo | 2.0; 2.8; 3.4 | 3.7; 2.0 | 1.9; 2.7 |
| Longest stall | 478; 220; 251 | 522; 506 | 548; 1,213 |
| Longest echo | 589; 260; 281 | 426; 601 | 309; 1,088 |

- **The tail is again the guest's own start.** In 49 to 72% of the slowest 1% of `gentrix.yaml`, the guest ran over 20 ms after its planned resume, against 4 to 7% of all samples. Without those samples the p99 is 86, 52 and 74 ms, which is 1.5 to 2.2 times the echo's. Gateway machines were 48 to 51% idle, and host machines 43%. The last of a hot VM's 2,500 sessions continued after 478 and 220 ms.
- **Six of 17,870 clients were reset 5.1 to 5.4 s after a SIGKILL.** The verdicts were stored after 3.0 to 3.3 s, and their guests were reset then. The two machines of that gateway, and no others, dropped 7,558 outgoing packets in that second, when their kernels ended all its connections. After a whole machine's loss, every client was reset within 4.2 s.
- **The sessions on a drained node are the check's error.** One machine of that node ended its drain after 5.7 s and restarted 5 s later, 2 s before the other had ended its own. A process that has exited holds no session, and the records name only the node. At another node the overlap was 0.4 s, and the check reported none. We did not change the check.
- **The brokers' links now drain.** They carried up to 84,000 packets a second and dropped packets for 30 s, and were idle after that. Every overlay accepted sessions in the verification. The reconnects took 17.7 s at the median, 29.4 s at p99 and 39.8 s at most, which is 2.2 and 5 times the 8 s that two links need for 92,789 requests. The workload's users now call `Dial`, so this is a lighter load than the single attempts of the seventh series.
- **Resets are still late after a zone's loss:** 5.0 to 7.5 s for the last client of each of the ten gateways, and up to 32 s for `vm_gone`. The workload deletes the 12,083 lost VMs one by one through the same two links, which is the probable cause of the latter. The check counted 7,564 late resets. It lacks the records of the control machine that was cut off.
