# Open: a client's outage ends its session after 28 s

**Found by** the independent tests of the clients and of users' reports.

**Cause.** Both ends set `TCP_RTO_MAX_MS` to 2 s. That also spaces window probes, and Linux aborts after 15 unanswered ones.

**Attempt.** Commit fb93377 applies the cap only while a socket retransmits into an open window, and adds tests. It is reverted, because it has had neither the whole suite nor an independent test. With it, uncapped probes still end a session after about 15 minutes.

**Test.** `clients/link-down-ends-session.sh` in `test/knownbugs`.
