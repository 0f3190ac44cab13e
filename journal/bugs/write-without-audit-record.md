# A write committed without an audit record

**Found by** the independent tests of the store and of access control.

**Symptom.** A client that disconnected a few milliseconds after its request left committed changes in no log. So did a commit that timed out in an election, and the committed parts of a failed import.

**Cause.** Handlers logged only after `Write` had returned nil, and `Write` returns at the request's cancellation while the commit proceeds.

**Fix.** A mutation returns its audit records, and `audit.Write` logs those of its last run. A cancellation prevents further runs, but no longer ends the wait for a commit in progress. A write whose outcome stays unknown is logged with `outcome=unknown`. The starts and stops of libvirt domains, and `DeleteSession`, had the same mistake.

**Cost.** A handler can outlive its client by 10 s. A large import has one record for each transaction.

**A killed node** still lost the records of its last commits. It now writes them to a file in `pending-audit` before the commit, and deletes that once the lines have left the log's queue. The next start logs what is left, with `outcome=unknown`. That costs one unsynced file for each audited write. A kill just after the line repeats the record. Records in the store were rejected: a transaction of an import has no operation to spare, and no other node knows what was logged.

A node with an external etcd has no data directory, and keeps `pending-audit` beside its credentials.

**Queued records** of tickets, sessions and `DeleteSession` were all lost at a kill or an exit behind a blocked reader. A goroutine now copies the queue to a locked file beside the credentials once a record has waited 100 ms, and the node's next process logs it. A reader that keeps up causes no disk write. A kill can repeat the records of the last 100 ms.

The independent test of the control plane found that a write's record was then replayed from both files, and once more after each restart. Its file in `pending-audit` is now removed as soon as the spool has the record (`TestSpooledRecordNeedsNoOtherCopy`).

**Left.** The records of the last 200 ms. Saving them first would let a slow disk stop new sessions, which the log promises not to do. A file on tmpfs would not block, but no daemon has a directory there that outlasts it.

**Tests.** `TestAuditRecordsBehindABlockedLogOutlastAKill`, `TestSpoolHasExactlyTheQueuedRecords`, `TestWriteOfADisconnectedClientIsAudited`, `TestWriteOfAKilledControlNodeIsAudited`, `TestWriteOfAKilledNodeWithAnExternalStoreIsAudited`.

**Later.** One mapped spool replaced both files: [audit-spool.md](../audit-spool.md).
