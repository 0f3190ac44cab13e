# Two faults of gVisor's sender that a receiver can avoid

## Problem

A gVisor guest stayed at 11 kB/s after a lossy cut, and fell 35 s behind on a path with jitter. Both were listed as limits that no packet shortens. That was wrong.

gVisor has Linux's SYN-ACK options, but its IP identification is always 0. Both rules apply only to such a guest, and only with timestamps. Linux needs neither, and would take an old echo for a spurious timeout.

## After a lost flight

[The cause](connections-after-a-cut.md#downloads-at-two-segments-for-each-timeout) was known: the ACK for the first retransmission makes RACK begin a fast recovery, which counts the lost flight as in transit. An older echo, which RACK ignores, had been rejected, since the guest would take the outage for a round trip. But the echo need not be a value that the guest has sent. It only has to be older than the segment's transmit time.

| After a cut of 1 s that loses a window of 256 KiB, three runs | Time for 512 KiB |
| --- | --- |
| Before | Over 8 s |
| Each echo is one tick old | 0.55 to 0.56 s |

One tick looked sufficient, but the test then failed on busy cores, with the same two segments for each timeout. gVisor reads its clock twice for a segment, and TSval is the later reading. If the guest is descheduled in between, an echo of one tick less is not older than the transmit time, and one such ACK in the whole lost window starts the recovery.

| Age of the echo | Failures of the test, with 15 processes on one core and the race detector |
| --- | --- |
| 1 ms | 3 of 30 |
| 2 ms | 2 of 30 |
| **10 ms** | 0 of 30 |

The age is added to each of the guest's round-trip samples, so its tail loss probe comes about 20 ms later. A guest that is descheduled for longer than 10 ms at that point can still meet the fault. Only the previous packet's TSval is certain to be older, and after an outage that would be the whole outage.

Limiting the rule to a repair was rejected, because the guest's own retransmission can precede the resume. The cost, by reading: RACK gets no evidence from the ACK of any retransmission, so a lost one waits for later data, the agent's copy or the timeout.

## Jitter

gVisor's reordering window begins at a quarter of the minimum round trip, and it never undoes a recovery. So each overtaken segment halves its window.

| Option | Verdict |
| --- | --- |
| D-SACK blocks | An earlier attempt, without effect ([bug](bugs/reordering-collapses-uploads.md)). |
| Take a gap that fills within half a round trip for reordering | Reasoned. Loss inflates the gateway's estimate of that round trip, and the agent's copies fill gaps quickly too. |
| Delay every SACK by half a round trip | Reasoned. It would also save the first reduction, but slow each real repair. |
| **Delay the SACK once an older timestamp has filled a gap** | Chosen. A retransmission and a copy have a current timestamp, so loss is never evidence. |

The delay is twice the largest such age, and at most 100 ms. It never shrinks, so a real loss on that connection is repaired that much later from then on.

| 40 ms of delay and 40 ms of jitter, three runs | Before | After |
| --- | --- | --- |
| Four echoes of 300 kB/s on a cluster: latest reply before a migration | 23 to 26 s | 0.5 to 1.8 s |
| After it | 34 to 35 s, and 90 or more of 400 never | 0.3 s |
| A download of 1 MiB from a new connection | 0.6 MiB in 10 s | 4.5 to 4.8 s |

The simulator's guests still suspend RACK after a timeout. The tests in `gvisor_sender_test.go` use an unmodified stack.
