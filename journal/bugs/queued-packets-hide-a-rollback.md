# After a rollback with `withdraw`, a download has a line that waited in the destination's queue

**Found by** a rerun of an independent test's script, in which the destination's agent is frozen while its guest begins to run. It showed in 5 of 9 runs, one of them on the build from before the check of a guest's lineage.

**Symptom.** One of five lines came from the discarded copy, and `connect` exited with 0.

**Cause.** An agent sends a guest's queued packets before it announces the guest, with epoch 0. The gateway took those for late packets of an earlier run, and did not record their progress. A session that advanced only through them looked idle at the rollback.

**Fix.** A packet with epoch 0 from the location's host has that location's epoch. If that is a pause, the destination's own location corrects it.

**What remains.** If the destination dies before any gateway has its location or a later packet with progress, the gateway has only the pause's epoch, and cannot tell the return from a second handoff.

**Test.** `TestRollbackEndsASessionThatHasAdvancedOnlyBeforeTheAnnouncement`.
