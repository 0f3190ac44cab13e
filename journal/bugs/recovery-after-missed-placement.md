# A restated pause refused the hypervisor's recovery

**Found by** the independent test of the [previous fix](migration-after-missed-placement.md).

**Symptom.** The source had missed a `vm place` on itself. After a `Pause` without a response, `Attach` at the epoch plus 2 was refused, and the VM stayed paused. A repeated `Abort` was refused too.

**Cause.** The source restates its pause one epoch above the handoff's. `Attach`, a repeated `Abort` and a repeated `Pause` without an offer compared the hypervisor's epoch with that one.

**Fix.** All three compare it with the epoch of the hypervisor's last event. The VM then runs above the restated pause.

**Rejected.** Undoing the previous fix. Random API sequences with agent crashes and frequent placements, two seeds of 100 s each, failed more often without it:

| Before a sequence | Without the previous fix | With both fixes |
| --- | --- | --- |
| One placement | 10 of 353 | 1 of 596 |
| A wrong placement and its correction | 10 of 334 | 5 of 439 |

**What remains.** In that single failure, the destination had resumed the VM and crashed, and the source restarted before its `Abort`. The VM needed `vm place`. By the code, the previous fix has added this case: the destination adopts the restated epoch, and the restarted source aborts at the same one.

**Test.** `TestRecoveryAfterAMissedPlacement` in `internal/host/placement`.
