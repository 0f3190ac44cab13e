# A gateway's kernel ended sessions before the client timeout

**Found by** the runs on [a saturated link](saturated-link-stalls.md), and the review of [the fix for window probes](window-probes-end-sessions.md).

**Symptom.** Sessions ended with `client_timeout` after 8 s behind a full interface queue, and after 15 min of an outage behind a zero window.

**Cause.** Linux aborts after `tcp_retries2` probes whatever `TCP_USER_TIMEOUT` says, and counts a send that its own queue drops as a probe. With segments in flight behind a zero window, it aborts after 4 min.

**Fix.** Only an ACK restarts those limits. So the gateway sends its own socket a copy of the client's last ACK, after two unanswered probes or a minute behind a retracted window. It reads the numbers in repair mode, so the copy acknowledges nothing new. The leg keeps the time of the real answer, from which the client timeout still counts.

**Rejected, by reasoning.** `tcp_retries2` applies to the whole machine, and its maximum gives a full queue only 2 min. Setting the send window with `TCP_REPAIR_WINDOW` would turn probes into retransmissions, whose backoff a window update does not end.

**Cost.** One more `getsockopt` for each visit of a session with unacknowledged output, and about 15 system calls for each copy, at most once a visit. A real answer within 200 ms of a copy counts only with the next one. An ACK that arrives between two system calls of repair mode leaves the queued output to retransmissions.

**The client's side.** It needs `CAP_NET_ADMIN` and `CAP_NET_RAW`, which a client lacks. No unprivileged call resets the count or takes queued bytes back. [Reattachment](../reattachment.md) has since ended the bug, because a session outlasts its connection (`TestSessionOutlastsTheKernelsRetryLimit`).

**Tests.** `published.TestSessionOutlastsAFullInterfaceQueue` and `TestOutageBehindAZeroWindowEndsOnlyAtTheClientTimeout`. The retracted window takes too long for the suite. In one run with an outage of 6 min, the gateway's socket survived only with the fix.
