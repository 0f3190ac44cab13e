# No member could copy a replica with a large log

**Found by** the independent test of the operator's tools. It was a regression of [the acknowledgment timeout](store-connections.md).

**Symptom.** With 468 MiB in the Raft log, every copy ended with `connection reset by peer`. After a full outage, no quorum formed.

**Cause.** The receiver reads nothing while it decodes the log. `TCP_USER_TIMEOUT` also counts the time with a zero window, so the sender aborted after 3 s. The receiver's idle timeout of 10 s counted its own work too, and the sender's preparation.

**Fix.** A connection of the recovery protocol gets 2 min on the sending side. The receiver's timeout runs only during a read, and doubles, up to 2 min, whenever it ends a transfer. That alone left the third member waiting for a status, for which a running member reads its whole log. So a member that has completed its handshake has 30 s for it.

**Cost.** A sender keeps its read transaction for 2 min if the receiver's machine is lost during a copy. A start without a leader waits 30 s for a member with a hung disk.

**Test.** `TestReplicaTransferOutlastsABusyReceiver`.
