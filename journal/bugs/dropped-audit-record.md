# A full log queue lost a write's audit record

**Found by** the independent review of [an unreleased fix](write-without-audit-record.md), in a unit test.

**Symptom.** Behind 24 MiB of blocked log records, a write's record was in neither the output, the spool nor `pending-audit`.

**Cause.** Its file was removed once the queued records were written or spooled. A dropped record is not among them.

**Fix.** The file stays if the queue's count of dropped records has changed while the record was logged, also in a replay. The next start logs it with `outcome=unknown`.

**Rejected.** Asking whether the last record was dropped: a smaller one can fit in between.

**Cost.** One file for each such write, until the next start. The drop of a concurrent record can repeat one.

**Test.** `TestDroppedRecordIsLoggedAtALaterStart` in `internal/control/audit`.

**Later.** One mapped spool replaced both files: [audit-spool.md](../audit-spool.md).
