# After a restore, sessions in an overlay that the backup lacks cannot fail over or move

**Found by** the independent test of the operator's tools. After the restore and a gateway's death, the session ended with `the gateway has no overlay with VNI 2`.

**Cause.** The restored store's snapshot deletes the overlay at every gateway, and the gate required it for every session.

**Fix.** Only a new session needs the overlay. Another gateway has checked it for one that fails over or moves, and an open session never depended on it.

**Test.** `TestOnlyANewSessionNeedsItsOverlay`.
