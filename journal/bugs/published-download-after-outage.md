# A published download resumed 24 s after its client's network returned

**Found by** the independent tests of histories under faults and of users' reports.

**Cause.** Only the TLS listener limited the retransmission timeout, so a published socket backed off during the outage.

**Fix.** The [limit during retransmissions](window-probes-end-sessions.md) applies to the sockets of both legs. After an outage of 30 s, the first byte arrived after 1.4 and 1.5 s. Setting the limit on the listener would have ended the sessions of slow readers.

**Found by the independent test of the clients.** After an outage of 60 s, a FIN without data had not arrived in 65 s, because only data started the checks for that limit. A download whose window update was lost waited 44 s for the kernel's probe. A published leg now probes a closed window each second through `TCP_REPAIR`, which Linux does not count toward its limit of probes. Linux sends that probe only before either FIN, so a half-closed leg reads its sequence numbers in repair mode, and sends the probe through a raw socket (`TestHalfClosedDownloadResumesAfterALostWindowUpdate`).

**Cost.** One probe a second for each published client whose window has been closed for 3 s.

**Test.** `published.TestDownloadResumesAfterTheClientsOutage` and `TestFinAndBlockedDownloadResumeAfterTheClientsOutage`.
