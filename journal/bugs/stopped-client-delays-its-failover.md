# A client that was stopped delays its failover, and loses the session

**Found by** the independent test of [the spread of failovers](failovers-on-a-shared-core-are-lost.md). Clients were stopped for 24 s while their gateway crashed, and 2 of 8 lost their session.

**Cause.** A stop looks like a lack of CPU time, so the failover started up to 12 s later, beyond its 30 s.

**Fix.** The delay ends within 20 s of the session's last input. After a shorter stop, the failover can still start up to 12 s late.

**Test.** `client.TestFailoverAfterALongSilenceIsNotSpread`.
