# One faulty member of an external etcd stopped a broker, or most writes

**Found by** an independent test with three etcd members.

**Symptom.** A member with a hung disk stopped every control node that watched it. With a member that was cut off from its peers, 26 of 28 writes timed out.

**Cause.** gRPC's round robin keeps every endpoint that it can reach, and a watch stays where it began.

**Fix.** The store has a client for each endpoint, and uses one for everything. A quorum read that takes over 250 ms also goes to the others. The first to answer is selected, and the watch moves there. Every write follows such a read.

**Rejected.** `WithRequireLeader` does not cover a hung disk.

**Cost.** One control node's requests are no longer spread over the members. A write that is in flight when the fault begins still has an unknown outcome.

**Test.** `TestFaultyExternalMemberDelaysNoWriteAndNoWatch`.
