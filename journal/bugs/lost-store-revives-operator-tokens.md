# A restored or empty store accepts a deleted operator token

**Found by** reading [the rules for a restore](../restore-confirmation.md). Neither case is fixed.

**Symptom.** An operator token that was deleted after a backup works again after the restore, and a suspension is undone. After `ovgated create-store`, the first token works even if it had been deleted.

**Cause.** The deletion was a write to the store that was lost.

**Attempts.** Each was run once on a simulated cluster, and is reverted by the commit after it.

| Attempt | The deleted token | Harm |
| --- | --- | --- |
| 197411eb: the confirmation deletes every operator token but its caller's | Is refused | So is a token that was never deleted, such as an orchestrator's. And the revived token could confirm first, which would delete all the valid ones. |
| 66b51872: a control node notes the first token's deletion beside its credentials | Is refused | So is its successor, which the empty store lacks. No token is valid, and no command can create one. |

Both need a new source of operator tokens: `restore` and `create-store` would have to print one. That changes two documented procedures, and was not built. Nor was the adoption of the gateways' suspensions.

**Tests.** `controlplane.TestKnownBugRestoreUndoesATokensDeletionAndASuspension` and `controlplane.TestKnownBugEmptyStoreAcceptsTheDeletedFirstToken`.
