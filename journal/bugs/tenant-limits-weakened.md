# The fix for a full store refused requests within the documented limits

**Found by** a comparison of the documentation with that of the last release.

**Symptom.** A tenant within its 8 MiB and 100 requests a second got `resource_exhausted` above 256 KiB/s. Its members and admins together could make 200 requests a second.

**Cause.** [The byte rate](full-store-refuses-writes.md) compensated for a history of fixed duration. [Separate request rates](member-blocks-token-deletion.md) kept members from blocking admins.

**Fix.** A member compacts the history whenever its database has grown by 64 MiB, at most every 2 s, or every 50 µs for each key, so that a large listing can finish. With 490,000 keys and writes of about 20 MB/s on three cores, three listings took 6 to 11 s, against an interval of 24 s. The byte rate applies only above half of the store's limit, which history alone no longer reaches. A tenant has one request rate again. An admin's request takes its share ahead of the members, and waits for it instead of being refused.

**Conflict.** An external etcd compacts on its operator's schedule, and may have other users. No writer can both accept 6.5 MB/s for ever and stay below its quota. A store that accepts writes ranks higher. So the control node reads the size and the quota each second, and throttles above 3/8 of the quota. If etcd refuses the status request, the rate of 256 KiB/s stays. So it does above 768 MiB with etcd 3.5, which states no quota: assuming the default made a cluster with a raised one count as full. The same conflict arises in an embedded store whose records alone exceed 1 GiB.

**Cost.** Under heavy writes, a watch or a backup that is behind by more than that interval has to start again.

**Tests.** `TestUnstatedQuotaNeverCountsAsFull`, `TestGrowthCompactsHistoryBeforeItsRetentionEnds`, `TestRewritesWithinTheQuotaSucceed`, `TestTenantHasOneRequestRateAndItsAdminsComeFirst`.
