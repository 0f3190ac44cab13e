# A file system snapshot of `data-dir` brings back replay records that are outdated

**Found by** reading, when [the records were made to outlast a restart](../final-replay-records.md).

**Symptom.** None was observed. After a rollback to a snapshot between two agents, a failover could give old bytes to a session that had advanced by a multiple of 4 GiB.

**Cause.** The proof that the file `replays` is from the directly preceding agent was inside the directory, and a snapshot restores it too.

**Fix.** The agent that takes the records writes their state file's ctime beside its API socket, and refuses records that are not newer than that. The socket is in `/run`, and even a container has to share its directory with the hypervisor. The note only ever refuses, so its loss costs no record.

Stream offsets of 64 bits in each record would need no second file. They would change the claims, the handoff and the failover's query, and were not built.

**What remains.** An agent of 0.2.0 leaves no note, and a snapshot that includes the socket's directory restores it.

**Test.** `TestSavedReplaysOfASnapshotAreRefused`.
