# A control node exited at its first lack of descriptors

**Found by** the independent test of the core.

**How it showed.** `prlimit` made new descriptors fail for 0.3 to 6 s at a time while the store took writes. That gave 21 exits with one control node, and 34 with three. No confirmed write was lost.

**Cause.** The checksum recorder opens its file for each write, and any error ended the store. The one attempt to reopen the store failed too, and ended the process.

**Fix.** After a shortage of descriptors or memory, the recorder continues in memory, and rewrites the whole file at the next write or tick that can open it. Other errors end the store as before.

**Rejected.** Keeping the file open covers the appends, but each compaction still needs new descriptors. It would also hide a removed file from the recorder.

**Cost.** The file lags for as long as the shortage lasts. If the process ends in that time, its next start has no checksums for the revisions since the shortage began, as after a power loss for those of the last second. The verifications of a running member use the checksums in memory.

**Still open.** etcd lists its log and snapshot directories every 30 s, and panics if that fails: `failed to purge wal file`. In 100 s of the same shortages, one node exited twice and three nodes three times, and all of about 1,000 confirmed writes of each run stayed. The three nodes' logs had that panic; the single node's message was not recorded. A fix must replace etcd's purge of its files, which was not attempted.

**Test.** `store.TestStoreOutlastsAShortageOfDescriptors`. `store.TestKnownBugEtcdPanicsIfItsPurgeLacksADescriptor` shows what is open.
