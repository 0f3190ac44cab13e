# What the broker reads, and when

## Problem

20,000 clients must get tickets within 5 s, so the broker answers from memory. But a script that creates a token or VM at one control node and connects through another must not see `not_found`, which no client retries.

## Options

1. A quorum read for each request. Reasoned about only: it is exact, but tickets would stop during each leader election, although the design allows answers for 5 s.
2. A write waits until every control node has applied it. Reasoned about only: one slow or dead node would delay all writes.
3. Answer from memory, and make a quorum read only before a negative answer. Concurrent requests share one read.

Option 3 is in use. Its cost is that a deleted token or VM still works at another broker until replication arrives. A new overlay also needs a gateway's report, so a request that lacks only that waits up to 500 ms, and gateways report as soon as they have applied one.

`BenchmarkFleet`, three brokers and the clients in one process on a shared 32-core machine, three signed tickets for each request, audit log discarded:

| 20,000 requests | Three runs, s |
| --- | --- |
| On open connections | 0.75, 0.74, 1.20 |
| Each with a TLS handshake | 1.7, 2.7, 7.8 |

The handshakes dominate. The worst run coincided with a load average near 32 from other work.

On the local cluster of separate processes, 20,000 complete dials took 10.5 s and 5.8 s at a load average near 24, with no failure. In the second run the three control nodes used 1.35 ms of CPU for each dial. A profile of one gave 42% to the TLS handshake (22% the hybrid key exchange), 14% to system calls and 11% to `IssueTickets`, of which signing is 8%. So cheaper tickets would gain little; the key exchange is the next thing to try.

## Negative DNS answers

The name server lacked option 3. It answered `NXDOMAIN` from memory, so a cut-off broker denied a newer service for 5 s, and a connected one until replication arrived. Resolvers cache that for another 5 s. It now makes the quorum read first, and answers `SERVFAIL` without one. The ticket API already did that for `not_found`.

DNS queries are unauthenticated and cheap to send, and shared reads alone would run back to back. Reads for the broker and the name server therefore start at least 10 ms apart, and at most 1,024 queries wait for one. Pacing every read was only reasoned about: each management write needs two, so sequential writes would fall to 50 a second. A leader lease would need no read, but makes a right answer depend on clock rates.

Reading that code showed a second wrong answer. Names may contain dots, and `eu.red.ZONE` was `NXDOMAIN` while `web.eu.red.ZONE` was published. A resolver that minimizes its queries then denies the service too (RFC 8020). The directory now counts the published names below each domain.

## Tickets expire on the gateway's clock

A ticket's expiry is the uptime in the gateway's last report, plus the time since, plus 15 s. No wall clock is involved, and a delayed report only shortens the lifetime. That gives the drain its bound: 5 s of quorum age, 15 s of lifetime and 1 s for clock rates.
