# A published download resumed 24 s after its client's network returned

**Found by** the independent tests of histories under faults and of users' reports.

**Cause.** Only the TLS listener limited the retransmission timeout, so a published socket backed off during the outage.

**Fix.** The [limit during retransmissions](bug-window-probes-end-sessions.md) applies to the sockets of both legs. After an outage of 30 s, the first byte arrived after 1.4 and 1.5 s. Setting the limit on the listener would have ended the sessions of slow readers.

**Cost.** None beyond that fix.

**Test.** `published.TestDownloadResumesAfterTheClientsOutage`.
