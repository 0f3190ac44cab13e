# A watch that was behind returned a damaged record

**Found by** following a limit of [the fix for damaged replicas](damaged-replica-spreads.md).

**Symptom.** A record that the disk damaged just after its write reached the node's copy in memory, or was missing there. In two cases, no later verification found the damage: the checksum recorder was behind too, or the record came in a Raft snapshot.

**Cause.** A watch of etcd that is behind reads the database file. Both the mirror and the recorder used one. After a snapshot, the recorder took its checksum from the received file.

**Fix.**

- The recorder takes each write from etcd's write transaction, in memory.
- The same place keeps a running sum of the changes. The mirror's watch covers all keys, and each update must match that sum. Otherwise the mirror lists the store again, which verifies the database.
- A snapshot's sender returns its checksums with its verification, and the receiver checks its copy against them.

**Cost.** Two more hashes for each change, and 8 bytes for each revision until its compaction. A Raft snapshot now always causes a listing, which restarts that node's feed streams.

**Limits.** A released version sends no checksums with its snapshot. The last revisions before a crash may have no checksum on disk.

**Tests.** `TestWatchThatIsBehindReturnsNoDamagedRecord`, `TestRecorderThatIsBehindAcceptsNoDamagedRecord` and `TestRaftSnapshotThatItsReceiverDamagesIsDetected`. Each failed without the fix.
