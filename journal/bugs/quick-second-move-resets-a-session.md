# `vm place` resets a busy session whose guest has left within 0.1 s of its previous move

**Found by** a series of moves without an offer, on a path that reorders.

**Symptom.** `connection_reset: VM ... was rolled back`, without a rollback.

**Cause.** We had suspected a window that the repair had shrunk. A build that logged each failed check showed otherwise. With a round trip of 10 ms and 5 ms of jitter, four pairs of moves reset 3 of 54 sessions without a gap, and 0 of 54 with gaps of 0.1 s. All three guests had missed the ACKs of two hosts, and retransmitted a full segment from before [the sample](../guest-lineage.md). That fails the check, since an earlier copy does the same.

| Segment, from RCV.NXT | Sample, from RCV.NXT | Size of the sample |
| --- | --- | --- |
| -13,720 | -5,488 | 512 |
| -1,376 | -4 | 4 |
| 0 | 4,116 | 512 |

The independent test of the core found a wider trigger: a cut of the host within 40 ms of a resume, and `vm place` on that same host. The logging build had 7 failed checks in a run of 2,591 sessions. Five were such retransmissions. Two were bare ACKs under the repair's small window, 1,728 and 117,844 bytes behind, which is the cause that we had suspected.

**Options.**

| Option | Result |
| --- | --- |
| Pass such a segment | Built earlier: 7 of 8 downloads were spliced after a real rollback. |
| Acknowledge up to the sample with the guest's own echo as the timestamp, and compare then | Not built. The sample is the copy's first segment to arrive, so other bytes of the discarded copy can precede it, and it can be 4 bytes long. An earlier copy that is reset today would pass whenever those bytes are equal. In the third row, the gateway would also have to take unchecked data before it could acknowledge any. |
| Ignore SND.NXT once a window has shrunk, or use the lenient check on the guest's own host | Not built. An earlier copy that has lost only its last flight would pass. |

All trade a reset for wrong bytes, so the bug stays open.

**Tests.** `TestKnownBugGuestThatHasMissedTheAcksOfTwoHostsFailsTheCheck` and `TestKnownBugAckAtAShrunkWindowFailsTheStrictCheck`.
