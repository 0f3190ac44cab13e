# A stampede on the brokers' links did not recede

**Found by** a zone's loss on many machines, and repeated by the independent test of the system's limits.

**Symptom.** 1,500 users dialed through three links of 400 packets a second with a queue of 2 s, which they needed for 10 s. After 60 s, at most 22 had reconnected.

**Cause.** Each attempt went to all brokers within 600 ms, since only successes raised the hedge delay. The backoff was at most 1 s, and began again with each `Dial`. The searches after the crash had already filled the brokers' links.

**Fix.** A [backoff that belongs to the `Client`](../client-congestion-control.md#dials), late hedges during it, and queries that prefer gateways.

**Cost.** While no broker answers, a `Dial` can fail without sending. After a gateway's process has crashed, a dial without a fallback ticket waits 3 s instead of 0.3 s for a silent broker.

**Open.** The test's users have `FreshBrokerConnection`. With pooled connections, 1,176 had reconnected after 60 s.

**Test.** `TestDialsBackOffWhileNoBrokerAnswers` in `client`.
