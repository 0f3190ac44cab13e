# A damaged revision made one member skip a confirmed write

**Found by** following a limit of [the fix for damaged replicas](damaged-replica-spreads.md).

**Symptom.** After one flipped bit in a record's revision, a running member took a transaction's other branch. Until its next verification, up to a minute later, it lacked a write that the others had confirmed.

**Cause.** Each member evaluates the conditions on its own database file.

**Fix.** Each key that a transaction reads is compared with etcd's index in memory. On a difference the member uses the index's revision, so its outcome is that of the others, and replaces its replica.

**Cost.** One more lookup in the index for each condition. etcd has no hook for this, so two of its unexported fields are replaced before its start.

**Left.** Other damage is still found up to a minute late. Answers come from the copy in memory, and listings, backups and copies are verified. A record that does not decode ends the process. Only a watch that is behind reads values unchecked, and those were written since its last event.

**Test.** `TestDamagedRevisionChangesNoTransactionsOutcome`.
