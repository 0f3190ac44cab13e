# A single member with a damaged log dropped every write

**Found by** the independent test of the store.

**Symptom.** After a sector of its log was zeroed, a single member answered reads, and every write timed out.

**Cause.** Zeroes read as the log's end. The database's applied index was beyond that, so etcd skipped new entries as already applied.

**Fix.** A stopped member reports its applied index. If that exceeds the last index of every log, the member counts as damaged; a single one then asks for a restore. Comparing with the member's own log would be wrong: a copy from a busy leader is ahead of its log. A running member checks that its log reaches its applied index before it sends either.

**Cost.** One optional field in the member status.

**Tests.** `TestSingleMemberRefusesALogThatEndsEarly`, and the log cases of `TestOneDamagedDiskLosesNoWrite`.
