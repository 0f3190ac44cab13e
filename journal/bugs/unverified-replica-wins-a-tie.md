# An old member's damaged replica replaced two verified ones

**Found by** the independent test of the store's fixes. 4926c63 has it too.

**Symptom.** The last member of a rolling upgrade was the leader, was killed, and had a damaged tenant name. It started at once with the new version and kept that name. Plain restarts then gave it to the other two.

**Cause.** Without a leader and with equal logs, a member took its own replica. That of an old version [has no checksums](damaged-replica-spreads.md), so its first start recorded the damage as correct.

**Failed attempt.** Among equal logs, a replica with checksums won. That repaired this case, but the independent test of the fix found a worse one. If all members are upgraded together, the first to run gets checksums, and the intact ones copied its damage at once. The attempt was undone.

**Left.** Checksums prove nothing about the time before them, so a fix must compare the content of all members. That was not tried.

**Test.** `store.TestKnownBugDamageBeforeAnUpgradeIsNotDetected` shows the undetected damage, but not its copy.
