# The store's test of a large listing timed out

**Found by** a run of CI, and once before on a saturated machine.

**Symptom.** A transaction of `store.TestFollowListsPagesThenWatches` got `request timed out`.

**Cause, not traced.** Its 101,000 writes shared one process with the clusters of all parallel tests, under the race detector. In that run, the tests of `internal/tcp`, which need only CPU time, took 31 s instead of 18 s.

**Change.** The test runs before the parallel ones. Its workload and limits are the same.
