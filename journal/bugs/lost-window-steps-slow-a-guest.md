# Lost window steps slow a blocked guest to some hundred bytes a second

**Found by** `TestHealWithoutAQuorumEndsNoGateway`, before a release. After three cuts of 4 s, a blocked download did not finish within 30 s of its reader's return. That happened in 15 of 112 repeats on busy cores.

**Cause.** A blocked guest gets [a step of 32 bytes](sleep-truncates-closed-reply.md) every 2 s. Linux fills such a window only at its persist timer, up to seconds later, so an outage that begins meanwhile loses the step. BBR counts each timeout as a round trip with a loss. Two intervals of 4 to 16 such round trips, each with a delivery, look like a policer, and fix the rate at that of the steps for 48 round trips. This is from `tcp_bbr.c`, and a capture in the guest matches it:

| Time in s | Packets |
| --- | --- |
| 0 to 3.1 | A step, and four retransmissions, all lost |
| 4.32 | The repair's request: two D-SACKs, which count as delivered. The window has no room for a further segment. |
| 4.34 | ICMP errors cause a fifth timeout, which ends the first interval. |
| 12.8 to 14.6 | Another step is lost, and its timeouts end the second. |
| 15.7 to 15.9 | The reader returns and gets 900 kB, because BBR lowers no rate during its startup. |
| 22.7 | The next two segments |

A second capture showed that the repair also left its window of 32 bytes in force until the reader's return, when the guest's persist timer had backed off.

**Fix.** For 40 s after any sign of a timeout, a step is one full segment. Linux sends that as soon as it has the window update, and so not into an outage. Twenty such round trips make BBR forget the timeouts. The repair also uses neither a request nor the small window if the gateway's own window is that small.

**Tried and rejected.**

| Option | Result |
| --- | --- |
| A step that takes over 3 s ends the short interval | The failure did not recur in 55 repeats. But a closed guest with a low `tcp_rto_max_ms` then lost its reply after any cut, and the small window stayed for a minute. |
| Bare ACKs instead of steps, tried again | On Linux 7.3 they postpone a closed socket's persist timer only for the first `tcp_rto_max_ms` of a zero window. At 5 s, with an ACK every 1 or 2 s, the socket was gone after 16 s. |
| Only steps over 10 s apart, of which BBR marks every second one as application-limited | Reasoned: a guest with a `tcp_rto_max_ms` of 5 s aborts before. |
| Always a full segment | Reasoned: 400 kB for each blocked session in its first 10 minutes, instead of 10. |

**Cost.** An outage takes about 27 kB more of the tenant's memory for each blocked session, up to a window of 1 MiB. Without that memory, the steps are a minute apart for those 40 s.

**What remains.** Steps a minute apart always have 32 bytes. By the same reading, outages would have to hit three in a row. BBR marks one of the first two as application-limited, and then forgets the timeouts.

**Tests.** `failures.TestBlockedDownloadsContinueAfterRepeatedCuts`, `scenarios.TestReplyOfAClosedServerOutlastsACutWhileTheReaderStops`, `tcp.TestWindowStepIsASegmentAfterAGuestsTimeout`, `tcp.TestLostWindowStepLeavesNoSmallWindow` and `session.TestStepsOfASegmentKeepTheShortInterval`.
