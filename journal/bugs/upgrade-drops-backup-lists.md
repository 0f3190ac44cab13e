# An upgrade in place of the backups left a lost gateway's clients without a reset

**Found by** the independent test of the published services.

**Symptom.** A machine was lost during a reload of its backups, or they were reloaded later while its clients were offline. 100 of 100 idle clients had no reset after 30 s, and nobody held the address.

**Cause.** The replicas and resetters stayed in the old process. A live gateway replicates to the new one only after the old one's exit, and a dead one never does.

**Fix.** The old process sends its lists before the handover, and a failure to do so fails the upgrade. At its end it stops confirming, and sends them again. They include the verdict's age, so that reloads do not prolong the 12 h, and the lists of gateways that have since restarted. The new process takes the old one's rank among the backups.

**Options that were rejected by reasoning.** One transfer at the finish misses what the old process confirms afterwards, and it may run for hours. If it stopped confirming at the finish, a reload of both backups would delay new connections until the gateway replaced them. If the new process came last among the backups and yielded to announcements, two upgraded backups could both give the address up at once.

**What remains.** The other backup does not know the new rank, so both may hold the address; either one resets the clients. If the new process has exited before the old one, the second transfer has no receiver. A process of 0.2.0 sends no lists.

**Test.** `TestUpgradedBackupResetsAReturningClient` in `test/published`, and `TestSuccessorGetsEveryConfirmedConnection` in `internal/gateway/public`.
