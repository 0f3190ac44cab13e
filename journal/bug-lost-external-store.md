# Running control nodes accepted an external etcd that had lost their records

**Found by** the independent test of the store.

**Symptom.** After a restore from before the store's creation, the nodes stayed ready, and the deleted first operator token worked again.

**Cause.** Only the opening checked for a lost store, and the bumped revision hid the rollback.

**Fix.** Each quorum confirmation and each listing requires the schema version's key. Without it the node opens the store again, and waits like a restarted one. It costs one read for each listing.

**Test.** `TestLossOfExternalRecordsEndsTheStore`.
