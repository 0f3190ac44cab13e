# A client's outage ended its session after 28 s

Found by the independent tests of the clients and of users' reports. A session ended after 28 s if the client wrote while its link was down, or if the gateway faced a zero window.

**Cause.** Both ends set `TCP_RTO_MAX_MS` to 2 s. It also spaces window probes, and Linux aborts after 15 unanswered ones whatever `TCP_USER_TIMEOUT` says.

**Fix.** The cap applies only while a socket retransmits into an open window. A closing session, which can send no frame, probes with TCP keepalives, and so also notices a changed address.

**Cost.** One `ioctl` for each visit of a session that has written, and a visit each second while output is unacknowledged. Uncapped probes still end after about 15 minutes.

**Tests.** `failures.TestOutageOutlastsWindowProbes` (9 minutes with `-full-outage`) and `failures.TestChangedAddressResetsClosingSession`.
