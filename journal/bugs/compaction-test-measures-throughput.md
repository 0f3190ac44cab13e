# The test of compaction by growth measured the machine's throughput

**Found by** a run of the full test suite.

**How it showed.** `store.TestGrowthCompactsHistoryBeforeItsRetentionEnds` timed out after 90 s beside the other packages, and took 20 s alone.

**Cause.** It needs over 128 MiB of writes under the race detector, and ran inside a wait with a general timeout. The compaction depends on bytes, not on time.

**Fix.** The same writes continue until the compaction, and fail at the same usage as before, or after that many bytes.

**Test.** The same test.
