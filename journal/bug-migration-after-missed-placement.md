# A migration right after a placement stranded the VM

**Found by** the independent test of the operator's tools.

**Symptom.** `ovgate vm place` named the host that ran the VM, and that host missed the message. A migration then succeeded, but the VM was `unplaced` on the destination.

**Cause.** The handoff had the former generation. The source learned of the placement from the answer to its pause, and took it for an operator who overrules the migration.

**Fix.** A placement at the pause's own epoch was made without knowledge of that pause. The source then signs its grant again in the new generation, and states the pause at the next epoch. The destination adopts both from the answers. `Detach` and `Abort` still take the handoff's epoch.

**What remains.** The VM needs another `vm place` if the source's agent restarts before it has had an answer, or has missed two placements. The second has an epoch above the pause's, like one that overrules the migration. `hosts/migration_after_two_placements.py` in `test/knownbugs` shows that. This fix also [caused a bug](bug-recovery-after-missed-placement.md). So it does after two missed placements, whose epoch equals that of a placement which overrules the pause. Random sequences with pairs of placements failed 3 times in 418.

**Cost.** To overrule a migration of which the directory has not heard, an operator may have to place the VM twice. `Abort` needs no second placement.

**Test.** `TestMigrationAfterAMissedPlacement` in `internal/host/placement`.
