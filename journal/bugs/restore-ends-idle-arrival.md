# A restore can end the run of an unfinished migration

**Found by** the independent review of [an unreleased fix](restore-returns-domain-to-former-tenant.md), by reading. It was shown on the directory, not with libvirt.

**Symptom.** A domain has started since the backup, and is "paused (migrating)" without a job on its destination. After the restore, its agent is told that the run has ended.

**Cause.** A saved guest that is restored paused has the same state, so the agent asks the directory, and a stopped record means that the run has ended. A restore can leave such a record, from the backup or from the receipt of an earlier stop.

**Not fixed.** Omitting the receipt from that report does not help, because it is repeated anyway, and the run could then go to a former tenant. Only the run's own stop would tell the two states apart, and the restore may have lost that too.

**Test.** `TestKnownBugRestoreEndsTheRunOfAnIdleArrival` in `internal/control/directory`.
