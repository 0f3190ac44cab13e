# A mass failover missed its 30 s, because the clients' queries took the link

**Found by** the independent test of the system's limits, and by `failover.yaml` on too few cores.

**Symptom.** 1,000 users behind 10 Mbit/s with a queue of 1.2 s lost their gateway's machine. The failovers needed 4 s of the link, and 805 sessions were lost.

**Cause.** All clients ask for the verdict at the same time, which fills the queue. Each then doubled its queries every 250 ms, polled the dead gateway, searched all others over UDP and TCP, and replaced a connection whose Attach frame had no answer after 2.5 s.

**Fix.** The [pacer](../client-congestion-control.md). A witness that has answered once gets 500 ms, a verdict ends the polls, and an unanswered Attach frame counts as a failed attempt. No session is lost on that link.

**Open.** 5,000 users on one core [still lose sessions](../client-congestion-control.md#clients-that-share-one-core-are-not-fixed).

**Test.** The case `failovers` of `TestSendRateDoesNotRiseAsAnswersGetLater` in `client`.
