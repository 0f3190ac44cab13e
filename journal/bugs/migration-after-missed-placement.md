# A migration right after a placement stranded the VM

**Found by** the independent test of the operator's tools.

**Symptom.** `ovgate vm place` named the host that ran the VM, and that host missed the message. A migration then succeeded, but the VM was `unplaced` on the destination.

**Cause.** The handoff had the former generation. The source learned of the placement from the answer to its pause, and took it for an operator who overrules the migration.

**Fix.** A placement at the pause's own epoch was made without knowledge of that pause. The source then signs its grant again in the new generation, and states the pause at the next epoch. The destination adopts both from the answers. `Detach` and `Abort` still take the handoff's epoch.

This fix [caused a bug](recovery-after-missed-placement.md).

**Second fix.** The placement was one datagram, which a host missed after each restart of its agent. The command now repeats it until the host replies, for up to 2 s. Random API sequences with pairs of placements and agent crashes failed 3 times in 903 before, and 0 times in 969 after.

**Failed attempt.** A generation is the time of its placement, so the source compared it with the time of its pause. That repaired two missed placements. But a host whose clock is ahead then ignored a placement that overrules the migration, and `TestPlacementEndsForwarding` failed. It also did nothing for a source that restarts.

**What remains.** If the host is unreachable for those 2 s, the VM needs another `vm place` if the source's agent restarts before it has had an answer, or has missed two placements. The second has an epoch above the pause's, like one that overrules the migration. `hosts/migration_after_two_placements.py` in `test/knownbugs` shows that.

**Cost.** To overrule a migration of which the directory has not heard, an operator may have to place the VM twice. `Abort` needs no second placement. A placement on an older or unreachable agent takes 2 s.

**Test.** `TestMigrationAfterAMissedPlacement` in `internal/host/placement`; `TestPlacementWaitsForItsHost` in `test/ownership`.
