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
