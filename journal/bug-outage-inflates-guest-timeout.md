# An agent's outage inflated a guest's timeout

**Found by** the independent test of the core. A reply waited in the TAP queue while its agent was down or frozen for 15 s. A short cut then lost the next reply, which arrived 2.6 to 3.4 s after the cut.

**Cause.** The ACK echoed the queued segment's timestamp, so Linux sampled the outage as a round trip, and its timeout rose to between 1 and 16 s. The gateway saw that delay in the timestamps, but began a restart only in the middle of a write.

**Fix.** A delay of over 1 s begins a restart for any new data, so the ACK echoes the timestamp of a probe's answer. Announced pauses do not count, since a guest's clock may stop in them. In five runs, the timeouts stayed below 220 ms, and the reply did not stall.

**Cost.** One probe for each connection whose data has waited that long, also in a stopped gateway. A guest with a slow timestamp clock gets one after each idle second or two. `tcp.TestBlindSegmentsAreChallenged` had such a clock, and now has a true one.

**Test.** `tcp.TestQueuedReplyIsAcknowledgedWithACurrentTimestamp`.
