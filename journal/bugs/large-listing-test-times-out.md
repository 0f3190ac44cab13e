# The store's tests with large requests timed out

**Found by** runs of CI, and once before on a saturated machine.

**Symptom.** `store.TestFollowListsPagesThenWatches`, `TestGrowthCompactsHistoryBeforeItsRetentionEnds` and `TestReplicaTransferOutlastsABusyReceiver` got `request timed out`, or no write in 90 s.

**Cause.** Up to 32 clusters shared one process under the race detector, and slowed each other down. On five busy cores, the last two tests took 172 s and 114 s beside seven others, and 13 s and 22 s in processes of their own. With 32 at once on those cores, ordinary tests timed out too. What limits the process on 32 cores was not measured.

**Change.** The three tests run before the parallel ones, of which at most eight run at once. Their workloads and limits are the same.

**Also.** `TestMembersIgnoreTheProxy` forked beside the parallel tests. Until its exec, a child holds the file locks of their members, and etcd exits if it finds its log locked. This was found by reading; that test is now serial, like the others that fork.
