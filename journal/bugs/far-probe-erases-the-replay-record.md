# After a slow lineage check, a gateway's crash lost the sessions with failover

**Found by** the independent test of the core. It was a regression of [the check](../guest-lineage.md), which 0.2.0 lacks.

**Symptom.** A guest left three probes unanswered, in a post-copy migration without the source's agent or at a `vm place` of a frozen guest. Its sessions continued. When the gateway crashed 15 s later, all ended with `gateway_lost: ... the VM's host has no record of the session`.

**Cause.** From the fourth attempt on, a second probe has numbers that are 2^30 from the stream's. It had a replay mark like any packet. The agent takes a marked segment with distant numbers for another connection, and replaced the record with an incomplete one. The claim that could have completed it had left before the probes.

**Fix.** No packet has a mark during a check. The agent ignores an unmarked segment with distant numbers, and tracks the others as before. Probes confirm no bytes, so the mark had no use there.

**The same mistake elsewhere.** The agent also keeps the numbers of the gateway's last segment, for its tickles and to recognize a firewall's RST. A far probe sets them if it arrives in another batch than the probe before it. The ACK that ends the check corrects them. That was only read, and is unchanged.

**Test.** `TestLineageProbeHasNoReplayMark`.
