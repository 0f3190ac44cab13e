# Starting the whole fleet at once

## Problem

With 1,200 hosts, 16 gateways and the control nodes started together on separate machines, a gateway was ready after 3.2 to 4.8 s. The goal is 2 s. Control nodes alone took 1.8 s, and gateways alone 1.0 to 1.6 s.

Except in [Separate machines](#separate-machines), the figures below are from 4 CPUs of one virtual machine, with real `ovgated` processes and a store of 70,000 records: 40,000 VMs, 6,000 tenants with an overlay and a token each, 10,759 services and 1,200 hosts. Variants ran alternately.

## Hosts

Without hosts, a control node needed 1.4 CPU-seconds until a gateway was ready. With 1,200 new hosts waiting for it, it needed 5.5 to 9.5. A node without a store completed the handshake and refused the call, so each host opened two connections to each of three nodes and kept retrying on all six. That delayed the store, which caused more retries. In a profile, TLS handshakes were 21% of the control nodes' samples and loading the directory 6%.

| Option | Result |
| --- | --- |
| Longer backoff at the hosts | Reasoned only: it leaves the six handshakes, and delays every recovery. |
| Open the cluster port only with the store | Reasoned only: gateways' reports would wait too, and all hosts would then arrive ahead of them. |
| The clients' admission control | Reasoned only: it refuses after 200 ms, and a refused host tries the other nodes. |
| Hosts name their role in the ClientHello. The node holds their handshakes until it is ready, then paces them. | Chosen. A held host makes no retry, and ends up with two connections. |

Three runs each, with two gateways. The hosts share the 4 CPUs, so the gateways' times include the hosts' own work, which a real fleet does elsewhere.

| | Before | Held hosts | With the two changes below |
| --- | --- | --- | --- |
| Last control node ready, s | 19.7, 12.1, 16.2 | 2.6, 4.9, 2.2 | 2.1, 2.2, 2.2 |
| Last gateway ready, s | 21.9, 14.0, 18.4 | 7.0, 10.8, 6.8 | 6.4, 6.5, 6.6 |
| CPU-seconds of a control node until then | 9.5, 6.6, 7.9 | 3.3, 4.2, 2.8 | 3.1, 3.2, 3.2 |
| CPU-seconds of all hosts until then | 55, 33, 47 | 14, 22, 15 | 14, 13, 14 |

With the hosts in the scheduler's idle class, which slows their retries too, the last gateway was ready after 5.8, 6.8 and 6.8 s before and 4.3, 4.9 and 3.6 s with all changes.

The cost: a host that dials a control node in that node's first seconds waits for it, up to 2.5 s, instead of moving on at once. Its announcements and forwarding do not wait. A host of an older version sends no role and is not held.

## Two idle waits

**The election.** etcd shortens the first election timeout by its minimum, but not by its random part. The member whose name sorts first now campaigns at once, with a pre-vote, and again after 30, 60, 120, 240 and 480 ms. Our first version let every member campaign once. Members start within milliseconds of each other, and two of five logged runs had two candidates in one term. One of them needed a second election. This also replaces the special timeout of a single member.

**The gateway's retry** of its registration went from 250 to 50 ms.

With an empty store and no hosts, so that CPU time does not hide the waits, as minimum / median / maximum of nine runs in seconds:

| | Before | Election | Both |
| --- | --- | --- | --- |
| Last control node ready | 0.24 / 0.50 / 0.91 | 0.19 / 0.23 / 0.24 | 0.19 / 0.20 / 0.26 |
| Gateway ready | 0.31 / 0.58 / 1.07 | 0.31 / 0.31 / 0.34 | 0.17 / 0.23 / 0.28 |

With the full store and no hosts, eight runs each gave 1.51 to 2.14 s for the gateway before, and 1.51 to 1.73 s with both. The 4 CPUs are the limit there, and the median did not move.

## Separate machines

e3abfb4, which has none of these changes, alternated with f92f93c on the same 36 virtual machines and the same data directories. Each of the 3 control nodes had 8 cores, each of the 16 gateways 2, and 16 machines with 4 cores ran 75 hosts each. The store held 40,000 VMs. The network passed through user-space tunnels with a 1,500-byte MTU. Every 22 s all nodes were killed, and 6 s later started at once. Times are in seconds from the start, one for each of four runs, polled every 30 ms.

| | Before | After |
| --- | --- | --- |
| Last control node ready, of two | 2.6, 2.0, 2.1, 2.8 | 1.6, 1.5, 1.4, 2.2 |
| Median gateway has its lease | 2.1, 2.1, 2.0, 2.5 | 1.6, 1.5, 1.4, 1.6 |
| First gateway ready | 3.2, 3.3, 3.2, 3.7 | 2.6, 2.5, 2.3, 3.1 |
| Median gateway ready | 3.8, 3.4, 3.5, 4.2 | 2.9, 3.0, 3.1, 3.4 |
| Last gateway ready | 4.1, 3.8, 4.1, 4.4 | 3.8, 3.6, 3.7, 3.9 |
| Last host ready | 4.5, 3.8, 3.6, 4.8 | 2.5, 2.3, 2.7, 3.8 |
| All gateways hear all hosts | 5.6, 4.9, 5.2, 6.1 | 5.4, 5.2, 5.0, 5.4 |

**The goal of 2 s is still missed**, by every gateway in every run. The median gateway gained 0.4 to 0.9 s and the last one 0.2 to 0.5 s, far less than on 4 shared CPUs. The time until all hosts are heard did not clearly change. The changes were not measured one by one here, and the third control node's times were not collected.

The gain is all in the wait for the lease. From there to the directory, the median gateway needed 1.4 to 1.6 s before and 1.4 to 1.8 s after, against 0.4 s for one gateway on the 4 CPUs. That step was not profiled. It includes 16 simultaneous snapshots through the tunnels, while the control nodes admit the hosts.

## What remains

On the 4 CPUs, a control node spends about 0.2 s on its replica, 0.3 s in etcd's index, 0.2 s on the listing and 0.4 s decoding and indexing the records. The gateway then needs 0.4 s, half of it for the 2,400 signatures of the hosts' registrations. These steps follow each other, and each uses about one core. Overlapping the listing with the decoding, and verifying on several cores, were not tried.

**Silence queries can sustain an overload.** With the hosts in the idle class, the gateways did not hear all of them within 30 s in most runs, before and after these changes. The store held two dead incarnations. In a profile of such a run, control nodes spent 22% of their samples on queries that confirmations had triggered. An observer asks all hosts again every 250 ms for each suspect, and a confirmation expires 1 s after its query. So hosts that lag by more than that probably never form a majority, and the queries keep them behind. This is not fixed. Ignoring expired confirmations, so that they trigger no broadcast, changed nothing in two runs: neither had a verdict within 30 s. So some hosts probably answer in time while the majority does not. Asking only the hosts without a current confirmation, and a backoff between broadcasts, were not tried.
