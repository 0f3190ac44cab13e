# A late ACK could fail the lenient check of a healthy guest

**Found by** the independent test of [an attempt to detect restores](restore-on-the-same-host-splices-a-stream.md), which began that check more often.

**Symptom.** `connection_reset: VM ... was rolled back`, after `vm place` on the guest's own host or a missed pause, on a path that delays some packets.

**Cause.** The lenient check took four unanswered probes, 0.14 s on a short route, as evidence that the next ACK was not a late one.

**Fix.** The agent stamps each packet with its epoch, so one with an epoch below the location's may have left the guest before the check. If such a segment is behind, the gateway drops it and decides nothing. If it is not, it passes the check as before. An earlier copy stays behind, because it gets only probes, and fails once its agent has the location's epoch.

**Cost.** After `vm place`, the reset of a rolled-back session waits until the agent has learned of the placement.

**What remains.** A late ACK with the location's own epoch still counts. It can be behind only if the connection has advanced at that epoch before the gateway had the location.

**Tests.** `TestAckFromBeforeTheLocationFailsNoCheck`, and `TestKnownBugLateAckWithThePlacementsEpochResetsASession` for the remainder.
