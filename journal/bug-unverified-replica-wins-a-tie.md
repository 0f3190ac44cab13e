# An old member's damaged replica replaced two verified ones

**Found by** the independent test of the store's fixes. 4926c63 has it too.

**Symptom.** The last member of a rolling upgrade was the leader, was killed, and had a damaged tenant name. It started at once with the new version and kept that name. Plain restarts then gave it to the other two.

**Cause.** Without a leader and with equal logs, a member took its own replica. That of an old version [has no checksums](bug-damaged-replica-spreads.md), so its first start recorded the damage as correct.

**Fix.** Among equal logs, a replica with checksums wins. A member's status has one more optional field.

**Left.** An old member's replica is still copied while it leads or has the longest log, since it may be the only one with a confirmed write. Comparing the copy with the receiver's checksums was not tried: the receiver would have no other source.

**Test.** Three cases of `store.TestPlanStart`.
