# The repair of a guest's timers on long routes

This continues [guest-timers-after-loss.md](guest-timers-after-loss.md). Figures are from Linux 7.3 on four cores of a shared machine, one run each.

## Problem

The repair was designed for round trips of a few milliseconds, where its steps cost nothing. At 100 ms they take longer than most pauses, and [a series of pauses stalled sessions for 21 s](bugs/series-of-pauses-on-a-long-route.md). We also compared each case with a build that begins no repair, which no earlier version had done for a whole fleet.

## Rules

None adds a flag or a phase.

| Rule | Why |
| --- | --- |
| A pause below six round trips, and at most about 1 s, gets its ACK at once, with a window of one segment | The worst pacing delay is then about as long as the repair. A held ACK would join a series into one outage. |
| A request is omitted if the outage for each segment is below six round trips. Segments that may have had a SACK do not count. | The same comparison, after the answer. It now also holds after a loss. |
| Data waits for the probe if a pause follows a release within 1 s | The guest may lack that ACK, and a preload delivers it without an echo. |
| A SACK is repeated only after the path's receipt, as a probe is | Its four attempts had taken less than a round trip. |
| A timeout that crosses the SACK ends the resampling | RACK then marks nothing. The repeats took 0.7 s, and left the small window an old echo. |
| A request ends 1 s after the answer | It had 32 attempts. |
| The small window ends after at most 1 s if the guest has sent for a request, or a pause has interrupted a release | Only an idle guest needs the minute. |
| The small window is chosen only if it ends within 2 s of the resume | The time already spent had not counted: 2.02 s for a CUBIC guest. |
| No request follows a small window, and each resampling ends with a window of one segment | See the late gateway below. |

## Series of pauses

The method is in the bug's entry. Times are in s. The round trip is 100 ms unless noted, and "long" means series of up to four pauses of up to 3.5 s on 16 VMs.

| Series | Build | Cases | p90 | p99 | Longest | Over 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| Short | Before, with 2.5 times the data | 936 | 0.69 | 1.30 | 23.3 | 6 |
| | Before | 864 | 0.74 | 1.28 | 20.1 | 4 |
| | Rules 2, 3, 4, 6 and 7 | 848 | 0.24 | 0.56 | 1.47 | 0 |
| | And the first | 832 | 0.17 | 0.22 | 0.24 | 0 |
| | All | 776 | 0.20 | 0.30 | 1.19 | 0 |
| | No repair | 848 | 0.14 | 0.18 | 0.25 | 0 |
| Long | Before | 928 | 0.86 | 1.27 | 6.06 | 2 |
| | Without rules 5, 8 and 9, another seed | 1,272 | 0.41 | 0.74 | 2.02 | 1 |
| | The same, without timestamps | 1,272 | 0.40 | 1.19 | 1.84 | 0 |
| | Without rule 9 | 928 | 0.41 | 0.79 | 1.73 | 0 |
| | All | 928 | 0.41 | 0.76 | 1.31 | 0 |
| | No repair | 928 | 0.16 | 0.25 | 0.29 | 0 |
| Long, 2% loss | Before | 912 | 0.96 | 1.24 | 21.9 | 3 |
| | Without rules 5 and 9 | 912 | 0.68 | 1.68 | 2.32 | 5 |
| | All | 928 | 0.63 | 0.95 | 2.11 | 1 |
| | No repair | 928 | 0.21 | 0.32 | 0.70 | 0 |
| Long, 10% loss, 4 ms | Before | 864 | 0.38 | 0.76 | 0.97 | 0 |
| | Without rules 5 and 9 | 880 | 0.33 | 0.69 | 0.96 | 0 |

The stall of 2.11 s was 0.9 s of resampling from a wrong SND.UNA, and then the small window's whole second. That second now shrinks with the time spent, which came after these runs. Two further runs overlapped at a load average of 130, and had stalls of up to 3.3 s with and without a repair.

**The repair is still slower than none on this traffic.** These guests write ten times a second, so BBR's estimate is rarely old, and no pacing stall occurred without a repair. The staged guests show the other side: without a repair, 44 of their BBR cases took 2 to 40 s. With it, all but the one without SACK below took at most 1.5 s. A staged CUBIC guest that is caught inside a write pays 0.3 s for that, and 0.5 to 1 s without timestamps, because no packet shows the gateway a guest's congestion control or the age of its estimate. For the same reason a repair can hold a session for over 1 s: its steps are bounded one by one, and only their sum by 2 s.

## A gateway that reads late

The staged test can now delay each small segment before the gateway reads it. Times are in s, from four guests each.

| Case, delay | Before rule 9 | No request after a small window | And one segment after each resampling |
| --- | --- | --- | --- |
| Lost flight, 300 ms | 20.8 | 2.9 | 2.2 to 2.3 |
| Lost flight, 400 ms | 21.1 to 21.5 | 5.8 to 6.0 | 5.0 to 5.1 |
| Lost flight with a copy, none | 0.67 to 0.68 | 0.66 to 0.68 | 0.43 to 0.46 |
| The same, 300 ms | 2.4 to 2.7 | 2.4 to 2.7 | 1.4 |
| One segment, 300 ms | 2.5 | 2.5 | 2.7 |
| One segment, 400 ms | 5.7 to 5.8 | 5.7 to 5.8 | 3.5 to 4.8 |

The late segment looked like an unannounced pause. The second repair's request then made the guest send three full segments at its lowest rate. **The rest is open:** the delay is in the sample that ends the repair. `tcp.TestKnownBugLateGatewayPacesAGuest` shows it.

The stall of 51 s, with two segments every 2.8 s, did not occur in these runs. It may be BBR's detection of a policer, which fixes the rate for 48 round trips, as it did for [lost window steps](bugs/lost-window-steps-slow-a-guest.md) (not confirmed).

The packets of a lost flight at 400 ms, in s from the resume:

| Time | Packets |
| --- | --- |
| 0 | The probe, its answer, ICMP errors, one full retransmission, and its ACK with the small window. That ACK is the low sample. |
| 0.4 to 2.4 | Three segments of 32 bytes and three retransmissions of them, each read 0.4 s late. The guest's timeout is shorter than that delay. |
| 2.4, 2.8, 3.5, 3.8 | One to three full segments, paced at about one for each 0.4 s |
| 4.9 | The rest |

So half of the time is the gateway's own delay, and no silence exceeds 1.2 s. Every sample that the guest can get from such a gateway includes its delay. An open window at 0 would instead leave the guest at one segment for the whole outage.

## BBR without SACK after a loss

The small window for such a guest was first rejected for its cost to CUBIC, and [later chosen](bugs/loss-before-a-pause-paces-a-guest-without-sack.md).
