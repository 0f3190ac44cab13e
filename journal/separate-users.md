# Separate users, without pacing

A worker's 5,000 users shared one client, a pacer spread their dials over 2.5 s, and brokers had two processors. 4c9dada removes all three and is the baseline. **With that load, `failures.yaml` breaks promises on one machine of 32 cores.** Each figure is one run unless it lists several.

## The order of work in a worker

A quarter of `stampede.yaml` on 8 cores, with fallback tickets, beside other load on the remaining cores:

| Worker | Last reconnect, s | Others' p99, ms |
| --- | --- | --- |
| One run queue | 1.8, 1.0 | 427, 230 |
| A queue for attempts, behind open sessions | 1.9 | 21 |
| Plus a processor during a backlog | 1.1, 1.6, 1.4, 3.0 | 20, 42, 40, 104 |
| That, without fallback tickets | 6.4, 6.0, 12.8 | 58, 97, 335 |

So most of the gain in others' latency is the generator's, and that in reconnect time the product's. Go cannot reserve threads, hence the queue. It has no timer and never idles a processor.

It was first in, first out at first. At full size, attempts then advanced together and timed out half done. Attempts that a server has answered now go first, and of the rest the newest. Their timeouts run while they wait, so on a saturated machine some fail without reaching a server. The extra processor is used only if the machine has a core for it.

| Full size, 32 cores | Last reconnect, s | Others' p99, ms | Accepted and then abandoned |
| --- | --- | --- | --- |
| `stampede.yaml`, fc94469, paced | 5.8 | 330 | |
| First in, first out | 7.9 | 124 | 351 |
| Answered first | 2.2, 2.4 | 81, 97 | 0, 0 |

The last row also has the extra processor, two longer client timeouts ([fallback-tickets.md](fallback-tickets.md)) and UDP sockets with raw system calls. Their own gains were not separated.

## What still fails

With the first queue, the whole of `failures.yaml` collapsed: 71,512 silent hangs, 28,956 assignments without coverage, resets after 11.9 s, a stall of 6.7 s and reconnects after 69 s. The later runs have the full fleet, but only its machine loss, drain and freeze during an outage, within 42 s:

| Variant | Slowest client reset, s | Longest stall, s | Slowest reconnect, s | Silent hangs | Leaked sessions |
| --- | --- | --- | --- | --- | --- |
| Extra processor | 12.3 | 6.6 | 16.8 | 30,063 | 11 |
| None (in use there) | 9.2 | 4.6 | 13.6 | 25,296 | 0 |
| None, workers at nice -5 | 9.0 | 4.0 | 14.7 | 22,954 | 0 |
| None, with all of 231ebda | 8.9 | 4.4 | 12.3 | 23,487 | 1 |

None lost a session or a byte or had an assignment without coverage. Guests were reset within 4.1 s, so the verdicts were on time. The generator's lag was about the size of the stalls. The leaks are not diagnosed.

The first three rows had part of 231ebda: small rounds for 750 ms after the expected verdict, and one postponed round in a late process. The whole commit also asks a single witness at the expected time. In the schedule's test that is 4 queries instead of 5, and 14 instead of 30 for a late verdict. It had no resolved gain here and was removed, so no row is exactly the current code.

One worker was traced through a machine loss, on a disturbed machine. Its 844 affected users sent 15,800 UDP queries, 4,700 over TCP and 425 over TLS. Queries took 2 s of its CPU time, mostly for new sockets and stacks. All users ask at the expected time of the verdict, the worker falls behind, answers look lost, and the rounds grow. The fleet already uses 27 of the 32 cores.

Not tried: the clients on their own machines, which would show how much of this real users have; one query socket for each watch; a profile with 231ebda, whose lack of effect is unexplained.

## Wrong guesses

- The first quarter-size copy had a ramp-up 1.6 times too fast, which saturated the workers before any fault. Runs on shared cores failed likewise. Neither says anything about the product.
- A second processor whenever a worker is late did not help the queries at quarter size: resets after 6.1 s against 6.6 s.

## Product or load

To separate the two, the whole of `failures.yaml` ran twice on one quiet machine with the same nodes and client package, and the simulator of two commits.

| Simulator | Slowest reset | Longest stall | Silent hangs | Slowest reconnect | Clients' CPU time |
| --- | --- | --- | --- | --- | --- |
| Shared clients, paced (the parent of 4c9dada) | 4.0 s | 0.58 s | 0 | 10.3 s | 1,696 s |
| Separate users (cd25975) | 10.2 s | 5.4 s | 38,004 | 26.5 s | 2,311 s |

In the second, the clients' generator lagged by up to 6.1 s. It also counted 16 assignments without coverage, the first for a gateway that was offered after its partition from the control plane; that is not diagnosed. So the broken promises come with the heavier load. That load stays, because it is what users send.

The published variants kept every promise in one run each. `failures-published.yaml`, with the paced simulator, had a slowest reset of 4.6 s and a longest stall of 779 ms, and missed its latency goals even before the faults (stall p99 53 ms). `storm-published.yaml`, unpaced, missed its goals at 2,000 migrations a minute: the stall's p99 was 17.6 ms, against 6.4 at ddc76f8. Neither miss is diagnosed.

## The diagnosis

The sections above describe the first attempt. A copy with 37,500 users on 10 cores, with the gateway faults within 56 s, showed these causes.

1. **Verdict queries multiplied with lateness** ([verdict-queries.md](verdict-queries.md)).
2. **The attempt queue shed load.** It ran the newest dial first while the others' timeouts ran. 73,137 of 145,660 attempts ended with a timeout at the broker step, most of them outside the outage, and each was retried. A queue that drops attempts is not "no pacing". Now the earliest attempt goes first, and its timeouts start when it first runs. Its wait still counts toward the 10 s for a result. The old queue also yielded with `Gosched`, so the runtime polled the network only every 10 ms during a backlog. The new one takes each turn from an eventfd, and so polls before every step.
3. **The users got the CPU time that was left.** Linux gives each runnable thread an equal share. 400 hosts ask for less than theirs, so each got all it asked for, without batching.
4. **A garbage collection took a worker 0.2 to 0.6 s.** In a whole run, the resets after 5 s came from one and two of 25 workers, 0.4 to 0.6 s behind all others. That run had no trace of collections, so the cause is inferred. Workers now postpone them after a missed datagram.
5. **DNS queries had no source address**, so the kernel searched for a port that none of the users' heartbeat sockets had. 1,715 found none.

| 10 cores of a busy machine, one run each | Slowest reset, s | Longest stall, s | Slowest reconnect, s | Silent hangs | Stall p99; others' p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before, with a ramp-up of 32 instead of 40 s | 11.1 | 6.1 | 29.9 | 9,461 | 4,729; 3,117 |
| 1 and 2, and huge pages | 4.6 | 0.9 | 13.6 | 671 | 334; 317 |
| Workers at nice -6 | 4.2 | 1.0 | 10.2 | 0 | 287; 265 |
| Hosts at nice 6 and servers at 1 instead | 4.4 | 1.2 | 11.9 | 3 | 269; 239 |
| All five, hosts at 10 and servers at 2 | 4.6 | 0.7 | 13.7 | 113 | 201; 315 |
| The same, from `failures-published.yaml` | 4.0 | 0.6 | 7.4 | 0 | 247; 104 |

In the fourth and fifth runs the machine was too slow even for the ramp-up. From the second run on, every silent hang is an attempt without a result in 10 s. With only the workers favored, the gateways fell behind and refused 4,700 attempts, whose users then paid for a broker.

The full fleet on 32 cores, with the faults within 47 s unless stated. The wait is that of the virtual CPUs for physical ones.

| Nice of hosts; servers | Wait, s | Slowest reset, s | Longest stall, s | Slowest reconnect, s | Silent hangs | Leaks | Stall p99; others' p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0; 0, on a new machine | 1,117 | 9.8 | 35.9 | | 161,163 | 0 | 14,161; 18,573 |
| 0; 0, a second processor in any backlog | 122 | 5.1 | 1.5 | 10.7 | 645 | 0 | 535; 372 |
| 3; 3 | 27 | 4.6 | 1.0 | 9.9 | 144 | 1 | 431; 309 |
| 6; 1 | 6 | 4.9 | 0.9 | 10.2 | 0 | 9 | 431; 254 |
| 6; 1, verdicts queued | 11 | 5.1 | 0.4 | 10.4 | 185 | 29 | 113; 89 |
| 6; 1, with the fix for leaks from here on | 37 | 4.6 | 1.7 | 16.2 | 9,920 | 0 | 347; 349 |
| 6; 1, verdicts queued, with a second processor | 70 | 5.6 | 1.0 | 12.4 | 3,560 | 0 | 279; 198 |
| 6; 1, published | 5 | 4.8 | 1.5 | 9.7 | 7,629 | 0 | 356; 332 |
| 10; 2, verdicts queued | 3 | 4.9 | 0.9 | 9.6 | 0 | 0 | 151; 94 |
| 6; 1, the whole of `failures.yaml` | | 5.1 | 1.6 | 13.7 | 1,226 | 0 | 277; 257 |

None of these has changes 4 and 5. The first row also had 31 assignments without coverage and 1,781 unreachable overlays. The seventh and ninth let handshakes wait 1 s instead of 200 ms at gateways. That changed `stampede.yaml` from 2.82 to 2.70 s, and was not kept. A quiet run without nice values had 1.99 s, and others' p99 at 54 ms.

"Verdicts queued" puts each signature check behind the open sessions too. It brings both percentiles near their goals and the slowest reset to 5 s, so it was not kept.

### Roofline

The fleet and its users take about 25 cores without a fault. After the outage most fallback tickets name a gateway that has restarted or drains, so 29,000 users need a broker. At about 3.5 ms each, that is 100 core-seconds, or 8 to 10 s on the 10 to 12 cores that a saturated machine can spare. The goal of 8 s needs a cheaper steady state or another machine for the users. On a slower machine, attempts wait longer than 10 s for CPU time, which counts as a silent hang.

### Assignments without coverage

The checker judged a fallback ticket at the time of its dial. The one example that we have opened 0.42 s after the partition's end, in a worker that was seconds behind. By then the gateway was right to accept it. The checker now takes the time of the gateway's audit record. The old records are gone, so the other 15 are not verified.

### Leaks

All were connections in guests. A host answers an unanswered tickle ACK with a tickle SYN, and removed its entry at the guest's first RST or SYN-ACK. A SYN that reached the listener after that, or whose RST a pause dropped, left a half-open connection that nobody answered. Two verdicts for the two processes of a node probably start two rounds close enough for that; our smaller runs never leaked.

The entry now stays for 30 to 60 s. Four full-size runs had no leak, and in them such entries answered 6, 0, 0 and 23 SYN-ACKs. Three of the five runs before had leaked.

### Beside other programs

`every-fault.yaml` missed its ramp-up once on 6 contended cores. With several processors, only one thread polls the network, and the others idled while it waited for a core. Each further processor now adds 8 steps to a turn. Beside 7 busy loops on 5 cores, the median connect time in the ramp-up went from 304, 223 and 248 ms to 377, 53 and 91. With the race detector, where the worker itself is saturated, it gained nothing. Fleets below 64 hosts also keep the users' nice value.

### Further wrong guesses

- We expected workers that saturate one core each beside idle cores. None used more than 0.8, and the machine was full.
- We took the gateways' refusals for a short admission queue. A longer one gained nothing that we could resolve, and their logs showed overloaded event loops.

## The result

d84ed36 alternated with fc94469 on a quiet machine. Each cell has seeds 303, 304 and 305. No run broke a promise, and each missed goals.

| | fc94469, shared clients and paced | d84ed36 |
| --- | --- | --- |
| Wait for physical CPUs, s | 16, 3, 3 | 3, 3, 4 |
| `failures.yaml`: slowest client reset after the machine loss, s | 3.28, 3.32, 3.26 | 4.27, 4.28, 4.28 |
| After the freeze | 3.37, 3.16, 3.22 | 4.18, 4.58, 4.61 |
| Slowest guest reset, s | 3.61, 3.58, 3.61 | 3.82, 4.10, 4.06 |
| Slowest reconnect after the kill, s | 6.0, 7.3, 7.3 | 3.4, 2.5, 2.5 |
| After the machine loss | 7.7, 8.5, 8.6 | 5.1, 4.6, 5.6 |
| After the outage | 12.1, 11.3, 10.8 | 9.5, 8.4, 8.8 |
| Longest stall, ms | 1,425, 475, 1,231 | 1,002, 1,055, 1,623 |
| Stall p99 before the faults, ms | 7.8, 6.0, 5.1 | 3.8, 13.8, 11.8 |
| During the gateway faults | 329, 135, 204 | 193, 176, 170 |
| With 1% loss | 52, 46, 44 | 56, 52, 40 |
| After the faults | 10.3, 7.3, 8.3 | 11.3, 13.9, 11.8 |
| Others' p99 during the gateway faults, ms | 216, 89, 114 | 114, 117, 121 |
| Slowest bulk catch-up, ms | 961, 0, 0 | 0, 4,359, 924 |
| CPU time of clients, s | 1,953, 1,915, 1,900 | 1,972, 1,951, 1,965 |
| Of gateways | 1,930, 1,921, 1,915 | 1,908, 1,908, 1,916 |
| Of hosts | 2,313, 2,254, 2,256 | 2,179, 2,190, 2,188 |
| Of control nodes | 284, 278, 276 | 333, 332, 338 |
| `stampede.yaml`: last reconnect, s | 6.5, 6.1, 6.2 | 3.3, 3.3, 3.1 |
| Others' p99, ms | 65, 65, 71 | 92, 92, 86 |
| Failed first attempts, % | 0, 0, 0 | 4.3, 3.8, 3.3 |

**The stampede became slower with the nice values**: 2.0 s without them, 2.8 s at 6 and 1, and 3.3 s now. The first two are single runs on other machines and commits. We chose the values on `failures.yaml` alone. Its 25 workers get no second processor, and the stampede's 16 do, so these probably starve the gateways, which then refuse. Removing that processor is the next experiment.

The slow bulk catch-up and the stall p99 before the faults are not diagnosed.

One full-size run of `failures-published.yaml` at 002277c, on the development machine, had 1,017 silent hangs, 22 assignments without coverage and a stall of 3.2 s. Resets took at most 4.5 s, and attempts waited up to 13.5 s for CPU time. The first of the 22 was a reconnect to the hot database VM just after its resume and a gateway's kill; two such attempts ended at the gateway with `ingress_unavailable` after 2.6 and 2.8 s. That VM's host may have been starved by its nice value. This is not confirmed.
