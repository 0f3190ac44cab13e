# Finding a path's MTU

## Problem

On a path with an MTU below `--mtu`, small packets passed, so sessions opened and then hung. On fc94469, `small-mtu.yaml` lost 41 sessions and left 10 MB undelivered. A migration can change the MTU of an open connection, so clamping the MSS is not enough.

## Options

Those without a measurement were only reasoned about.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where to start | At a safe size, as RFC 8899 does: every healthy path would pay. | At `--mtu`, with one padded probe beside the first SYN |
| When to check | Periodically: finding a reduction in 500 ms would take two large probes a second on thousands of paths. | On a new path, at a VM's pause, and when a timer of either end expires with a large segment outstanding |
| Who checks | Each end for its own direction: two state machines | The gateway. The receipt is padded too, and every probe tells the agent the result. |
| How to tell size from loss | A timer for each probe, which takes an outage for a small MTU | A small probe follows the padded ones. Only a round in which it is answered counts. |
| How to search | Bisection: 10 steps of 3 tries | Eight sizes in each round. The third round gives a usable value. |
| ICMP "fragmentation needed" | Reading it: it may be forged or missing, so probes are needed anyway. The kernel's own reaction refused all larger datagrams. | Ignored, with `IP_PMTUDISC_PROBE` |
| Control messages | Fragments: a reassembly for one kind of message | All stay within 900 bytes. Only the replication of published connections had to shrink, from 112 to 80 operations. |

Two details came from working through the failure cases:

- If all of a guest's segments are too large, the gateway sees nothing. So the agent asks for a check when it or its guest retransmits a large segment, and at a gateway's SACK.
- The kernel refuses a whole `UDP_SEGMENT` message whose segments exceed the interface's MTU, with its short last segment. A padded probe therefore leaves alone, or it would take the small one with it.

## What failed

- **Cutting forwarded packets to 576 bytes**, since nobody knows the MTU between two hosts. It tripled their number and gained nothing: the gateway retransmits directly at the resume, with the MTU that it has found during the pause. Forwarded packets stay whole, and a smaller path loses them.
- **One request for each retransmitted segment** took 13% of the agent's time in the resume of a VM with 2,500 sessions. A path now gets one in 50 ms.
- **Asking only at the guest's own retransmission.** `small-mtu.yaml` passed with its own seed, but other seeds had stalls of 4.2 and 4.0 s, and once a bulk catch-up of 3.9 s. The last two began at the reduction; the first left no samples. In a packet trace of a variant with nine reductions, the agent repeated its oversized copies for 0.8 s until the guest's timer expired. With requests at each copy and SACK too, that variant's longest stall fell from 1,442 to 470 ms, and that of the seed with 4.0 s to 306 ms (one run each).

Runs of that workload at load averages of 160 to 250 on 32 cores failed many promises, before and after this change. Where it was read, the load generator lagged by up to 1 s. They were not diagnosed.

## Measurements

These predate the requests at copies and SACKs. `TestSessionsFollowThePathMTU`, two runs with a round trip of 2 ms, on a shared machine. Each value is the time for one message. On fc94469 the first message does not arrive within the test's 2 s.

| Case | To the guest | From the guest |
| --- | --- | --- |
| 20,000 bytes after a reduction | 100 ms, 27 ms | 279 ms, 284 ms |
| One segment after another reduction | 89 ms, 75 ms | 404 ms, 405 ms |
| 20,000 bytes after a migration onto a smaller MTU | 2 ms, 4 ms | 2 ms, 4 ms |

The direction from the guest is slower, because its first sign of the loss is the guest's own timer of at least 200 ms. One run of `TestSmallMTUOnRealLinks` took 658 ms in that direction, against 214 and 280 ms otherwise. The cause was not found.

The benchmark's `smaller_mtu` gave these longest stalls, as median and range of three runs: 29 ms (26 to 33) with the full MTU, 37 ms (36 to 47) onto an unknown smaller one, and 23 ms (18 to 26) onto a known one.

In the scripted test, 1,000 checks with 10% loss cause no false reduction. That matters because a reduction retransmits everything on the path.

## A reduction during a preload

With [the preload](resume-preload.md), `smaller_mtu` stalled for 290 to 679 ms at a new MTU instead of 37. The MTU falls in the middle of the pause, after the destination's check. Preloaded data has no timer, so nothing noticed its loss, and the guest's replies to the earlier part were lost as well. They then cost two of its timeouts, through [a fault in the restart](linux-guest-timers.md#faults-in-the-third-version).

Large preloaded data now asks for a check, which happens at most every 100 ms, and a reduction or a silence during a pause makes the resume retransmit. With both fixes, five runs with one gateway had 32, 33, 212, 218 and 219 ms, against 658 and 635 just before. **So most runs still cost one timeout of the guest**, and we captured none of them. A reduction in the last 100 ms of the pause would explain it.
