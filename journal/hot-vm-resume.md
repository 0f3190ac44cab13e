# The resume of a VM with thousands of sessions

The limits that this entry introduced were later replaced by [one window for each path](path-window.md).

## Problem

Hot VMs had a stall p99 of 80 to 116 ms in `storm.yaml`, and one sample of 1,533 ms on separate machines. The suspect was a socket buffer that overflows at the resume, followed by the guest's timers.

## What a trace showed

A VM with 2,500 database sessions migrated on 8 shared virtual cores, while its host logged each packet. The guess was wrong here: no datagram was dropped, and the stalls of 230 ms, which look like a retransmission timeout, were queueing. The simulated guest runs on its host's receiving goroutine and took 600 to 900 data segments in 20 ms. So one segment for each session takes 60 to 80 ms, and that is the bound.

The gateway made that queue longer. Its first probe followed a resume after 5 ms, long before the guest could answer.

| Packets to the guest in the 200 ms after a resume | New data | Duplicates | Bare ACKs |
| --- | --- | --- | --- |
| 2,500 sessions, client's probes | 3,051 | 4,141 | 3,119 |
| 2,500 sessions, guest's probes | 3,525 | 4,173 | 5,142 |
| 1,250 sessions, client's probes | 2,703 | 2,503 | 2,214 |
| 1,250 sessions, client's probes, after the change | 2,700 | 0 | 1,573 |

Those counts include the repeated probes of [packet-loss.md](packet-loss.md). The three other resumes in the second trace had 0 to 5 duplicates, on cores so busy that their other counts mean little.

## Options

| Option | Result |
| --- | --- |
| Resume a window of connections, clocked by their ACKs | Reasoned only. With 16 gateways, a loop has too few of the VM's connections for a window to bind. |
| A longer first probe for every VM | Reasoned only. A small VM would lose its 5 ms recovery from a lost retransmission. |
| **Postpone probes, repeated ACKs and the ACKs of idle connections** by 2 ms for each of the loop's connections to the VM, at most 100 ms, spread over twice that | Chosen |

The gain in time is not established. Other work saturated the cores during the comparison: the p99 was 914, 240 and 452 ms before, and 193, 300 and 203 ms after, while the load generator lagged by 39 to 547 ms at p99.

One run of `storm.yaml` after the change (617becd) had a p99 of 80 and 110 ms for hot VMs, as before. So the useful segments alone set that figure.

The 1,533 ms were not reproduced. They would fit three losses of one guest segment (1.4 s), of which the host now repairs the second and third.

## A queue that outlasts the postponement

In `failures-published.yaml` on a saturated machine, a VM with 1,500 sessions stalled for up to 2.5 s under 1% loss. Nine tenths of its samples toward the guest took over 770 ms, so its host had a queue of that length. By the timers, each connection then adds three probes and two timeouts to it.

Now the connections of one VM in one loop share a budget for timer retransmissions: 4, plus 10 a second, plus 2 for each ACK. A timer without credit waits, for 0.8 s at most. Ordering the ACKs across connections, as RACK does within one, was only reasoned about: it says nothing while the guest answers none.

To reproduce it, the hosts were stopped for 40 of every 48 ms during the 3 s around such a resume. Seeds 1 to 3, both versions at the same time:

| Version | Packets to guests, thousands | Gateway timeouts | Stall p99, ms | Maximum, ms |
| --- | --- | --- | --- | --- |
| Before | 112, 118, 104 | 9,394, 6,433, 4,746 | 3,693, 2,763, 2,573 | 4,450, 3,597, 3,087 |
| After | 96, 91, 83 | 734, 250, 137 | 3,654, 2,527, 2,445 | 4,285, 2,700, 2,687 |

So it removes most of the gateway's waste, and a host without CPU still breaks the 2 s. The guest's own timeouts, about 3,000 in each run after the change, remain. One run at 1% loss without that fault had a p99 of 51 ms and a maximum of 78 ms, against 59 and 136 before.

The same commit resumes a VM's connections at most every 2 s when its host answers again. On a path with a round trip of seconds, each late answer to a probe counted as a recovery. That is the probable cause of 8 packets for each timeout on a saturated underlay, by reading the code; it was not measured.

## The budget hid a silent VM

A gateway probes a VM's host from the first retransmission timeout on. Three tail loss probes precede that timeout, and each can wait 0.8 s for credit. With the native engine, a simulated clock and one unanswered segment on each connection:

| Sessions | 1 | 20 | 200 | 2,000 |
| --- | --- | --- | --- | --- |
| First report, ms | 335 | 1,399 | 2,630 | 2,401 |
| With the silence measured for the VM | 335 | 263 | 228 | 201 |

The first version of the test showed only 557 ms: its timers were equal, so the same connection got every credit. By reasoning, the delay could not break P1, since none of the three location paths needs the report. It delayed the directory lookup, and the resume after a short cut between gateway and host.

## Why a hot VM misses 25 ms

The workload had `storm.yaml`'s two hot VMs at full size, 4 gateways, 24 hosts and 4,700 sessions on 6 virtual cores, with 11 migrations of each hot VM. The machine's other cores were busy. Profiles covered the 50 ms after each resume.

| Part | CPU time in ms, mean of both VMs |
| --- | --- |
| The stand-in guest, on one goroutine | 28.5, of which 20.8 before it takes another packet |
| The agent's `Resume` | 2.5 |
| All gateways, with their other traffic | 52 |
| All clients, with theirs | 39 |

So the guest alone exceeds the goal, with every waiting byte already in its receive ring. Its 1,500 sessions each read a probe and write an answer. Nothing is lost or repeated: a log of the packets to the guest had at most 2 duplicates in a resume. The maximum is about twice the median. It belongs to messages that were sent after the resume or need a second round trip, and so wait behind the answers and ACKs of the first one. The same arithmetic applies to a fleet's hot VM of 2,500 sessions, whose stall is this queue plus the network's delay; we did not run it on many machines again.

| Change | Median of the database VM's longest stalls, ms: without; with | Kept |
| --- | --- | --- |
| An idle connection with preloaded data repeats no ACK. About 750 of 4,000 packets to the guest were such ACKs. | 87, 66; 76, 51 | Yes |
| The guest sends after 96 packets instead of 128 KiB | 93, 87, 66; 81, 86, 100 | No |
| Loop iterations of a quarter of the size | 93; 80 | No: within the spread |

## Who waits for whom

At full size, a hot VM's longest stall was 1.3 to 1.5 s, and one capture had a window update that waited for its turn. The guess was that it waits behind the repeated ACKs of idle connections, which share `classBulk`.

The workload had 2,500 of `gentrix.yaml`'s database sessions to one VM, 16 gateways with 8 loops each, hosts with one processor, a one-way delay of 3 ms with a jitter of 2 ms, and seven pauses of 700 ms. It ran at 6b3004db on 32 idle cores, with the variants in turn. Times are in ms.

| Variant | Longest stall | Median of the pauses' longest | p50 | p99 |
| --- | --- | --- | --- | --- |
| Unchanged | 410, 380, 449 | 329, 329, 311 | 65, 61, 54 | 330, 238, 341 |
| Idle connections' ACKs in a class below all others | 542, 397, 473 | 397, 361, 343 | 57, 61, 61 | 284, 253, 345 |
| No path window and no VM window | 502, 492, 428 | 391, 353, 333 | 36, 55, 51 | 151, 182, 189 |

The guess was wrong for this workload, and nothing was changed. The windows cost about 140 ms of the p99, and nothing of the longest stall. That is near the host's work: 2,500 messages at the run's mean of 130 to 145 µs take 0.33 to 0.36 s on its one processor. Almost all of them are probes of 48 bytes, so small messages are the backlog. The 1.3 s of the full size were not reproduced, and were not measured again.

An earlier series of the same variants showed [stalls of seconds](bugs/link-shaping-stalls-a-hot-vm.md) from another cause: longest stalls of 5.4 s, 5.1 s and one without an end; 13.1, 10.8 and 11.6 s; and 0.5 s, one without an end and 10.1 s.
