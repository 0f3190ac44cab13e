# A quick restore of an external etcd went unnoticed

**Found by** the independent test of the store.

**Symptom.** After `etcdutl snapshot restore --bump-revision` with an outage of under 5 s, a migrated VM stayed on its old host in the directory, and another tenant could take a public port that was in use.

**Cause.** The bump hid the rollback. The mirror listed the store again, and published the difference as ordinary changes. Hosts and gateways report what the store lacks only after a snapshot, and their streams never broke.

**Fix.** Every listing ends all streams of that control node, in one step with the publication of its difference, and makes the node register itself again. No detection is needed: a listing cannot show whether a key was deleted or lost.

**Rejected.** Recording a restore, which undoes later drains: each control node would do so at another time, and could drop a deadline that was set in between. The newest decision wins instead, as after an old disk.

**Cost.** An ordinary compaction that overtakes a watch, or the reopening of an embedded member, also makes that node's subscribers take a snapshot and its hosts repeat their reports.

**Test.** `TestExternalRestoreEndsEveryStream`.
