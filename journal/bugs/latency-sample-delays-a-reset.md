# A recent late answer delays a client's reset

**Found by** the independent test of the clients, and by reading.

**Symptoms.** Without UDP and at a round trip of 450 ms, a reset took about 6 s. The script no longer showed that after the witnesses' final count of transfers, but a unit test took 5.2 s if the session's own handshake was still a recent sample. Just after a congestion, a client whose first two witnesses had failed with the gateway took 8.8 s.

**Cause.** The third round of queries waited for the pacer's timeout, and the first two had no query over TCP while the datagrams' answers were not overdue.

**Fix.** Until the first answer, four rounds follow each other within 0.5 s. If the timeout exceeds 0.5 s and no datagram has passed, the first round uses TCP too.

**Cost.** In a real congestion, a silence costs up to two further datagrams. The case of 760 users showed no difference above its noise ([runs](../client-congestion-control.md#third-round)).

**Not traced.** Whether this explains the 16 and 23 late resets among 39,302 at full size. That needs another run.

**Tests.** `client.TestResetOnASlowRouteWithoutUDP` and `TestLostWitnessesAfterACongestionDelayNoReset` fail without the fix. `TestOnlyTheFirstRetriesIgnoreALongTimeout` expected two such rounds, and now four.
