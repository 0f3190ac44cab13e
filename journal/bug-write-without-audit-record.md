# A write committed without an audit record

**Found by** the independent tests of the store and of access control.

**Symptom.** A client that disconnected a few milliseconds after its request left committed changes in no log. So did a commit that timed out in an election, and the committed parts of a failed import.

**Cause.** Handlers logged only after `Write` had returned nil, and `Write` returns at the request's cancellation while the commit proceeds.

**Fix.** A mutation returns its audit records, and `audit.Write` logs those of its last run. A cancellation prevents further runs, but no longer ends the wait for a commit in progress. A write whose outcome stays unknown is logged with `outcome=unknown`. The starts and stops of libvirt domains, and `DeleteSession`, had the same mistake.

**Cost.** A handler can outlive its client by 10 s. A large import has one record for each transaction.

**Left.** A control node that is killed between a commit and its log line still loses the record. Only records in the store would close that.

**Test.** `TestWriteOfADisconnectedClientIsAudited`.
