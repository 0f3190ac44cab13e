# A single member lost confirmed writes to a zeroed sector near its log's end

**Found by** the independent test of the operator's tools.

**Symptom.** After a SIGKILL and one zeroed sector in the log's last 100 ms, the member became ready without its last 10 confirmed writes.

**Cause.** Zeroes read as the log's end. [The earlier fix](short-log-drops-writes.md) compared that end only with the database, which commits later.

**Fix.** A single member also compares it with its last checksum, which bounds the index of an applied entry. Bytes after the zeroes are no evidence, since a torn write leaves them too. With several members, a short log is an old disk, which the others repair.

**Limits.** After a power loss, the checksums of the last second may be missing too.

**Test.** `TestSingleMemberRefusesALogThatEndsEarlyAfterItsDatabase`.
