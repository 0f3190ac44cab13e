# `ovgated restore` panicked on a full disk

**Found by** the independent test of the operator's tools.

**Symptom.** The command printed a stack trace. Nothing was lost, and a repeat with free space worked.

**Cause.** etcd's backend reports a failed write by panicking.

**Fix.** The creation of the database returns that as an error. A failure in etcd's periodic commit, which has its own goroutine, still ends the process with a trace.

**Test.** `store.TestUnwritableDatabaseIsAnError`.
