# A dial takes up to 30 s after a long silence of the brokers has ended

**Found by** comparing the [client's congestion control](../client-congestion-control.md) with 0.2.0, which waits for at most 1 s between attempts.

**Cause.** Every unanswered request raised the limit of the backoff, by 2 s even without any sign of congestion. After minutes offline it was 30 s.

**Fix.** Only a sign of a stampede raises the limit: a late answer, a gateway's crash, or a TCP handshake of over 1 s during the request. The last is new, and shows a link whose short queue drops SYNs. Silence lowers the limit by 2 s, down to 2 s. So the limit drifts upward once a fifth of the failed requests see such a sign.

A datagram as a probe during the backoff was rejected without a trial: with its 1,200 bytes it costs more than the SYNs of a request that gets no answer.

**Cost.** A client whose brokers are silent opens two connections in about 5 s, instead of in 19 s.

**Tests.** `TestDialSucceedsSoonAfterALongSilence` (8 to over 30 s in five of ten cases without the fix). `TestDialsBackOffWhileNoBrokerAnswers` keeps its limit for late and repeated SYNs, and limits a silent client to one hedged request in 4 s.
