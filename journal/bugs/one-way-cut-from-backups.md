# A one-way cut dropped public SYNs, or cost the backups their lists

**Found by** the independent tests of access and of histories under faults.

**How it showed.** A gateway whose updates did not reach its backups stayed in the DNS answers and dropped every SYN. With the cut in the other direction, the backups discarded their lists after 15 s, and the clients hung when the gateway then froze.

**Cause.** The gateway chose its backups only by whom it heard. So it kept backups that never acknowledged, and stopped updating backups that still heard it. Those took the silence as proof that it had chosen others.

**Fix.** A backup whose acknowledgment is 1.5 s overdue is unresponsive, and is replaced like an unheard one. An empty update asks a former backup four times a second whether it can answer again. The listeners close 2 s after the last backup has become either. A backup that nobody can replace keeps getting updates.

By reading, a new snapshot also emptied a backup's list until it was complete. Updates now carry the snapshot's length, and the backup keeps its earlier list until then.

**Cost.** One more field in each update. An unacknowledged keepalive is repeated every 40 ms.

**Tests.** `published.TestGatewayThatReachesNoBackupRefuses`, `TestUnreachableBackupsAreReplaced` and `TestUnheardBackupsKeepTheirLists`, which all failed without the fix, and `public.TestReplicaKeepsItsListDuringASnapshot`.
