# `ovgated restore` panicked on a full disk

**Found by** the independent test of the operator's tools.

**Symptom.** The command printed a stack trace. Nothing was lost, and a repeat with free space worked.

**Cause.** etcd's backend reports a failed write by panicking.

**Fix.** The creation of the database returns that as an error. That left the periodic commit and the final one, which run in etcd's own goroutine. The first is now off, and the caller commits before it closes the database. Of 43 disk sizes for 12,000 VMs, two gave a trace before that, and none after it.

**Limit.** Closing still overwrites one page, which can need space on a copy-on-write file system.

**Tests.** `TestUnwritableDatabaseIsAnError` and `TestFailedCommitOfTheRecordsIsAnError` in `internal/control/store`.
