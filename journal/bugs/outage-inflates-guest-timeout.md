# An agent's outage inflated a guest's timeout

**Found by** the independent test of the core. A reply waited in the TAP queue while its agent was down or frozen for 15 s. A short cut then lost the next reply, which arrived 2.6 to 3.4 s after the cut.

**Cause.** The ACK echoed the queued segment's timestamp, so Linux sampled the outage as a round trip, and its timeout rose to between 1 and 16 s. The gateway saw that delay in the timestamps, but began a restart only in the middle of a write.

**First attempt.** A delay of over 1 s began a complete restart for any new data. The independent test of the timers found two faults in that:

- If the TAP queue had overflowed, the repair sent ICMP errors. Three freezes of 1.2 to 1.3 s failed 100 of 200 sockets with `IP_RECVERR`, against none before.
- The delay was relative to the previous data. If that had waited as long, the timeout still rose to 16 s.

**Fix.** Such a delay only holds the ACK until a probe's answer, whose timestamp it echoes. No repair follows, unless an announced pause or an interrupted write calls for one. Each answer also measures the base for the next delay. Announced pauses do not count, since a guest's clock may stop in them.

After one outage, two in a row, and an outage after a long pause, the timeouts stayed at or below 208 ms, and the reply did not stall (five runs in all). Seven freezes of 1.2 to 2 s caused no ICMP error, and ended none of 400 sessions. A freeze of 4 s with 1,500 sessions still has the known fault of `IP_RECVERR`: 347 ended, against 320 before the first attempt (one run each).

**Considered.** An echo of 0 is no sample, so the guest's timeout would keep its backoff. An estimated echo needs no probe, but lies in the future if the guest's clock is slow or has stopped, and gVisor samples any echo other than 0.

**Cost.** One probe for each connection whose data has waited that long, also in a stopped gateway. A guest with a slow timestamp clock gets one after each idle second or two. `tcp.TestBlindSegmentsAreChallenged` had such a clock, and now has a true one.

**Tests.** `tcp.TestQueuedReplyIsAcknowledgedWithACurrentTimestamp`, `tcp.TestOverflowBehindAQueuedReplyCausesNoICMPError` and `tcp.TestConsecutiveQueuedRepliesGetCurrentTimestamps`.
