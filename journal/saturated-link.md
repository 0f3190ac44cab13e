# Goodput on a saturated gateway link

## Problem

`gentrix.yaml` on 16 gateway machines needed about the packet rate that their network carries, and 73 of 194 GB arrived (`fleet-scale.md`). The counters pointed at the probes of silent paths. That guess was mostly wrong: they were a tenth of the packets, and a symptom.

## Reproduction

A sixtieth of that workload (5,000 sessions, 100 hosts, one gateway with three loops) runs as two machines in network namespaces. A router between them has an HTB class with `mpu 1514`, so that it limits packets and not bytes, and a FIFO. The load needs 11,300 packets a second out, and carries 5.9 MB/s. The limit applies for 26 s and then rises to 15,000. Goodput is the mean of the last 20 s. Unless noted, each figure is one run on a virtual machine with 4 cores.

A limit of 10,000 with a queue of 30,000 packets left 8% of the goodput, and the collapse continued at 15,000. A capture at 9,000 showed these packets a second:

| Kind | In | Out, before the queue | Cause |
| --- | --- | --- | --- |
| New data and its ACKs, guest leg | 383 | 415 | |
| Retransmissions, guest leg | 2,108 | 4,364 | The agent's copies; our timeout of at most 500 ms; a resume after each late answer |
| Duplicate ACKs for them | 1,170 | 1,498 | |
| Location probes and answers | 597 | 1,590 | Every VM was suspect. |
| Path probes, receipts and requests for MTU checks | 1,325 | 1,178 | Repeated at least every 200 ms |
| Client leg: retransmissions, duplicate ACKs, SYNs | 1,965 | 2,926 | The kernels' timers, and verdict queries over TCP |

With a queue of 100 packets, 1,006 padded MTU probes and 815 ICMP errors a second came on top. Each of these mechanisms spends packets to save time, and assumes that packets are free. None measured the network: a path's window ignored any delay outside sockets, on purpose (`path-window.md`).

## Options

| Option | Verdict |
| --- | --- |
| A shared probe budget, and no resume after late location answers | Built first. 0.42 instead of 0.18 MB/s for the locator's part: still collapsed. Both stay, for cuts of many hosts. The locator's own budget went. |
| Let the path's window follow the whole round trip | Rejected on paper. Most paths never fill their minimum window. One that does holds back ACKs, and needs a probe for each packet or two. |
| One window or rate for a gateway | Rejected on paper. The test network queues for each peer, so some paths had seconds of delay while others had 20 ms. One slow rack must not slow all. |
| The heartbeats' round trip as the signal | Free and unbiased, but one sample a second is too slow for a queue that grows by 300 ms a second. |
| Pace each flow by its path's delay | Chosen. It needs no shared queue, and a sparse flow never waits. Waiting merges messages, which is what a packet limit needs. |

## What each step gained

Goodput in MB/s at 9,000 packets a second. Steps are cumulative.

| Step | Queue of 30,000 | Queue of 100 |
| --- | --- | --- |
| 90b0973 | 0.18, 0.28 | 1.49, 1.52 |
| Pacing and timeouts from the receipts' delay, the locator's changes, fewer MTU probes | 1.70, 1.69 | 1.56, 1.12 |
| The agent sends no copies or MTU requests to a congested gateway; pacing on loss across paths | 4.01 | 2.22 |
| No restart for a guest's timeout on a congested path. ICMP errors fell from 870 to 84 a second. Guests also sent fewer bare ACKs from here on. | 4.09 | 2.07 |
| A late receipt is confirmed at once; silent clients ask once a second | 4.01 | 2.21 |
| An overdue probe adopts another path's delay | 3.70 | 2.23 |
| Only a growing delay is paced | 3.56, 3.93 | 2.18 |
| Transfers are paced only for a delay on 16 paths, above the route's | 3.92 | 2.28 |

The agent's copies were the largest single cause: after the gateway's own timers were right, they and their duplicate ACKs still took a quarter of the link.

The adoption cost about 10% in mild overloads, in three pairs of runs. It stays for steep ones. After a step to 7,000, the queues held 1,600 instead of 27,000 packets 4 s later, and probes stayed at 100 instead of 600 a second.

| Limit, queue | Before | After | Longest stall after a resume, s: before; after |
| --- | --- | --- | --- |
| 10,000, 30,000 | 0.46 | 4.41 | never ended; 0.38 |
| 9,000, 30,000 | 0.28 | 3.92 | never ended; 0.24 |
| 8,000, 30,000 | not run | 3.34 | 0.55 |
| 7,000, 30,000 | not run | 1.67 | 3.9 |
| 6,000, 30,000, an earlier version | not run | 0.11 | 28.5 |
| 9,000, 1,000 | 0.93 | 2.99 | 15.2; 5.6 |
| 7,000, 1,000 | 0.57 | 1.04 | 26.6; 19.7 |
| 9,000, 100 | 1.52 | 2.28 | 10.4; 2.8 |

At 7,000 with the long queue, four of six runs of the preceding versions collapsed after some seconds.

## A longer route is no queue

The first version let a path's minimum round trip rise by only 1 ms a second, and accepted that a longer route is paced meanwhile. A review showed the price: with 50 ms more each way, six sessions of 300 kB/s stalled for 10 s, against 0.16 s with fc94469.

Adopting a level delay as the new minimum was rejected on paper, because a paced queue is level too, and the loops would ratchet it up. What differs is the unpaced state, in which a queue grows. So pacing starts only once the mean excess of a loop's late receipts has grown by 40 ms. It then lasts 1 s, which bounds the cost of an error, and 8 and 60 s if the growth returns. That case now stalls for 204 ms, as with 90b0973. With 20 or 40 ms of jitter on such a route, both versions stall for 16 to 18 s. The jitter reorders packets, which probably keeps the congestion window small; that was not diagnosed.

That took four more versions:

| Change | Reason | Result |
| --- | --- | --- |
| Pacing continues if it ends a path's delay. | With one path for each loop and three times the link's rate, finding the growth again took two round trips. The last echo of `TestSaturatedLinkCarriesAllMessages` took over 2 s in 4 of 30 runs. | At most 1.04 s in 30 runs |
| Growth uses the minimum of three samples. | On busy cores, single late receipts counted as growth, and the longer route stalled for 3.6 to 12 s. | Still seconds, at a load average of 170 |
| A path is paced only above the lowest confirmed delay. | Noise must not leave it paced at the route's level. | 8.6 against 1.4 s without pacing in one pair, and 4 of 20 runs of the test over 2 s |
| With fewer than 16 delayed paths, only small messages wait. | That cannot limit a transfer, whatever the estimate. | 205 to 309 ms, against 311 to 1,009 ms without any delay signal, in six pairs beside one or two busy loops on one core. The test took at most 1.3 s in 20 runs. |

With four or more busy loops, the version without the signal stalls for 13 s or more too. A longer and noisy route to 16 or more hosts was not run. The caution has a price: a queue of 1,000 packets is full, and so level, at 110 ms. Its goodput fell from 3.64 to 2.99 MB/s, and its longest stall rose from 1.1 to 5.6 s. Tuning an estimator did not make it safe. Limiting what a wrong estimate can do did.

## Fewer new sessions for a congested gateway

At full size, 3 of 16 machines were saturated while others had a third to spare. Refusing sessions on congestion was rejected: a longer route or a few transfers would lock everybody out. So brokers only lower the weight. With two gateways, one limited to 80% of its equal share, three runs each:

| | Sessions on the limited gateway | p99 of interactive frames, ms |
| --- | --- | --- |
| Equal weights | 2,515, 2,571, 2,477 | 512, 1,266, 1,697 |
| Lowered weight | 1,754, 1,487, 1,957 | 459, 763, 90 |

The second binary had other changes too. In five of these six runs, the limited link did not carry all closes within the verification of 10 s.

## Still wrong

- **Below about 70% of the need, the link still collapses**, although it recovers 10 s after the load fits again. What remains is the client leg. Keystrokes, their ACKs and idle heartbeats are about 6,000 packets a second that the gateway cannot pace. Once heartbeats are 0.5 s late or lost, each client asks its gateway every second, and returns to heartbeat frames, which need ACKs and retransmissions. A client that kept its subscription through a silence would avoid that. It was not built.
- **With a short queue**, goodput holds at 60% of that with a long one, but a quarter of the packets are lost, and the longest stall was 2.4 to 23 s in nine runs of the later versions, against 10 and 17 s before. The likely cause is the backoff of the kernels and guests.
- Handshakes are not paced by the link. A ramp-up that needs more than the whole link still collapses it.
- Random loss of 10% on many paths now slows transfers to 80 KB/s. Loss cannot be told from congestion without an experiment.
