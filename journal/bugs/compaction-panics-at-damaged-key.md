# A compaction panics at a damaged key

**Found by** a run of the store's tests on saturated cores.

**Symptom.** The test binary ended with `panic: invalid separator in bucket key`, in etcd's compaction.

**Cause.** `TestOneDamagedDiskLosesNoWrite` zeroes a sector of a running member's database, and restarts that member last. A member requests a compaction 15 s after its start, and then every minute. So a slow run let the damaged member compact first. etcd panics at a malformed key, on a goroutine of its own.

**Open in the product.** The control node exits, and its next start detects the damage and replaces the replica, as the test's cases with a stopped member show. The panic cannot be recovered from outside etcd. A verification before each compaction was not tried: any member can request one.

**Tests.** The tests of damage have a retention of an hour, so a slow run takes the same path as a fast one. `TestKnownBugCompactionPanicsAtADamagedKey` shows the panic in a child process.
