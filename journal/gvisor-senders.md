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

The age is added to each of the guest's round-trip samples, so its tail loss probe comes about 20 ms later.

### A guest that is descheduled for longer

The test still failed in CI. Four traces of failures all had the same cause: a step of 10 to 20 ms between the TSvals of two consecutive retransmissions. Only the previous segment's TSval is certain to precede a segment's transmit time, so within a lost flight the echo is now 10 ms older than that one.

A receiver cannot see that a segment is a retransmission if it never got the original. It takes a silence of 200 ms after mostly full segments for a timeout, and the window that was open then for the lost flight.

| Rule | Real clock: failures in 288 runs, 12 processes on each core with the race detector | Simulated clock: failures for 189 periods of a 30 ms delay |
| --- | --- | --- |
| Always 10 ms | 15 | 154 |
| The previous TSval, if the last segment before the silence was full | 2 and 4 | 0 |
| The same after mostly full segments, but not for the first segment after the silence | Not run | 6 |
| **The same, and up to 200 ms for that first segment** | 0 | 0 |

- The second rule's four traced failures all had a cut just after the end of a write. A guest sends a write in one burst, so that is far more likely than one segment in 49.
- An age relative to the newest TSval was not enough. A repair of the guest's timers holds the ACK and then echoes the newest one, for many segments at once. So the connection stores the older TSval, and the echo's age is limited to 1 s.
- Using the previous TSval for all data was rejected by reasoning: each keystroke's round trip would be the time since the last one.

The cost, by reading: a guest that sends large replies with pauses between them gets one sample of up to 210 ms for each. Its tail loss probe can then be as late as its timeout. A lost flight of small segments, and a delay of over 200 ms, can still meet the fault.

Both tests now run the guest on a manual clock, which also injects the delays. With a clock that stood still between two steps, the test with jitter fell to 80 kB/s: gVisor takes segments with equal transmit times for reordered. Each reading therefore adds a nanosecond. The test with jitter still depends on the random initial numbers, and took 1.9 to 7.5 s of its 20 in 400 runs.

### The rule's scope

Limiting the old echo to a repair was rejected, because the guest's own retransmission can precede the resume. The cost, by reading: RACK gets no evidence from the ACK of any retransmission, so a lost one waits for later data, the agent's copy or the timeout.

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
