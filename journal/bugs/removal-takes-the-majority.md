# A forced removal took the store's majority away

**Found by** the independent test of the store.

**Symptom.** `node remove --force` succeeded beside a member that waited for disk space, and two concurrent removals both succeeded. The control plane stopped, and a revocation cannot be undone.

**Cause.** A member counted as running if it had a status, which it serves before etcd starts. The check also preceded the write.

**Fix.** A member counts if it has this cluster's ID and etcd's own probing path answers, which works with older members too. The removal's transaction counts again, without the members whose present certificates it finds revoked.

**Cost.** One more request to each member. A member can still fail just after the check.

**Tests.** `TestConcurrentRemovalsLeaveAMajority`, `TestMemberThatWaitsForItsStartCountsInNoMajority`.
