# An old stop receipt deleted a running VM

**Found by** the independent test of the control plane, in [an unreleased fix](receipt-stops-later-run.md).

**Symptom.** A domain started during a rollback to the released version. The second upgrade, or the restore of the backup before it, reset its sessions. If it had been imported for another tenant, its record was deleted.

**Cause.** A run without a time got a lower bound: the time of the first receipt, or 1 in a restore. The next receipt was compared with that bound as if it were the run's time.

**Fix.** The bounds are gone, and a run without a time never counts as lost. It gets the current time when its owner reports it as active, which follows every earlier run and precedes every later one.

**Left.** A record that has no time in the backup ignores the receipts and placements of later runs, as in the released version. The record is the same whether those runs preceded or followed it. `TestKnownBugOlderVersionsBackupIgnoresALaterRun` shows that, and replaces the test that required the bound.

**Tests.** `TestReceiptsOfTwoHostsEndNoLaterRunOfAnOlderVersion`, `TestReceiptStopsAnOlderVersionsRunThatItsOwnerHasReported`.
