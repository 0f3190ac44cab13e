# Running control nodes accepted an external etcd that had lost their records

**Found by** the independent test of the store.

**Symptom.** After a restore from before the store's creation, the nodes stayed ready, and the deleted first operator token worked again.

**Cause.** Only the opening checked for a lost store, and the bumped revision hid the rollback.

**Fix.** Each quorum confirmation and each listing requires the schema version's key. Without it the node opens the store again, and waits like a restarted one. So does a watch before it applies a deletion, or `etcdctl del --prefix` would reach the gateways as the deletion of every overlay and port. It costs one read for each listing and each such deletion.

**Tests.** `TestLossOfExternalRecordsEndsTheStore`, `TestDeletionOfAnExternalStoreIsNoChangeOfItsRecords`.
