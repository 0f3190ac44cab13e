# After a restore, a VM in a migration's pause keeps the backup's host

**Found by** the independent test of the operator's procedures. 0.2.0 has it too. It is open.

**How it showed.** A VM had moved since the backup, and was between Pause and Resume from the restore on. `vm list` had the backup's host and epoch with the state `unknown`, and `status` said that this host does not have the VM, and suggested its deletion. The resume corrected both. No session was lost.

**Cause.** After a snapshot of the feed, an agent reports its locations again, but `placement.Table.RepeatReports` takes only those with `RoleRunning`. The source has `RolePaused`, and its first report was confirmed before the restore. The destination has no location until the resume.

**No fix was attempted.** Adding `RolePaused` is one line, but the repetition also follows every reconnection of the feed and every renewal of the credentials. It clears `recordedAt`, and its answer can change the record in the middle of a migration. A source that has missed the outcome would also state an outdated pause to a restored store. Those cases need their own tests, and the wrong entry ends with the pause.

**Test.** `placement.TestKnownBugPausedLocationIsNotReportedAgain`.
