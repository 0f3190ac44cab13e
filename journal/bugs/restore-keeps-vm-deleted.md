# A restore did not undo `vm delete`

**Found by** the independent test of the store.

**Symptom.** After the restore, the VM was listed as running, and every dial got `vm_gone` for up to an hour.

**Cause.** A gateway's tombstone supersedes every location, and no snapshot cleared it.

**Fix.** A snapshot is linearizable. So if it lists a VM whose deletion the gateway had applied before the stream began, the store has rolled back, and the gateway takes the listed location. It keeps a deletion that it first had from the VM's host, since that VM has ended. An agent that has learned the deletion forgets it when the directory accepts a repeated report. The order of locations is unchanged.

**Cost.** One more lock for each location of a snapshot.

**Tests.** `TestRestoreUndoesAVMsDeletion`, `TestSnapshotUndoesOnlyAnEarlierDeletionByTheControlPlane`, `TestRestoredDirectoryUndoesItsDeletion`.
