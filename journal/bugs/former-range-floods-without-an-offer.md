# A domain without an offer flooded session bytes for a former range

**Found by** reading the sources of [the hook's addresses](../tap-devices.md#the-agents-record), and shown by a test on a Linux bridge.

**Symptom.** A domain arrived without an offer while the agent was down. It had a session with a gateway whose address neither `host.yaml` nor the agent's record named. The bridge's other ports got that session's segments.

**Cause.** The device's chain compared only IP addresses, and the host had no source for this one.

**Fix.** The frame names its receiver. A guest with an on-link route has resolved the address to the agent's MAC address, which is the same on every host and which nobody else has. Each device's chain now also drops the frames for that address. The `tc` filters run first, so sessions are unaffected. The rule never becomes outdated: if a former range is given to a real network, the guest resolves its addresses again.

**Cost.** One more comparison for each frame that a guest sends to its bridge. An agent of 0.2.0 deletes the rule as obsolete, and its host then behaves as before.

**What remains.** A guest with only a default route sends those segments to its router's MAC address. A bridge does not flood them, but the router gets them, and nothing tells them from other traffic.

**Tests.** `libvirt.TestDomainWithoutAnOfferFloodsNoSegmentForAFormerRange`, which fails without the rule, and `libvirt.TestKnownBugDomainWithoutAnOfferSendsAFormerRangeToItsRouter`.
