# Pause returned a handoff with epoch 0

**Found by** the test that followed reports about similar systems.

**Symptom.** A `Pause` right after `ovgate vm place` succeeded, but `Resume` and `Abort` both refused its handoff.

**Cause.** The handoff was read from the table after the port had closed. Meanwhile a gateway's answer with the placement had cleared the location.

**Fix.** `Pause` reads the epoch, the generation and the grants under the lock under which it has changed them.

**Cost.** None. A placement still overrules a migration that overlaps it.

**Test.** `TestPauseReturnsItsOwnEpochAfterAPlacement` in `internal/host`.
