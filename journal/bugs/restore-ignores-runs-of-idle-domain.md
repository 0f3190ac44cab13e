# A restore ignored the later runs of a domain that was shut off since the upgrade

**Found by** the independent review of [an unreleased fix](receipt-deletes-running-vm.md).

**Symptom.** A domain was shut off during the upgrade and a later backup, and then ran for another tenant. After the restore, the former tenant could open sessions, and those of the new one were reset.

**Cause.** Only an active run got a time, and a record without one never counts as outdated.

**Fix.** A backup's header has the time of its start, and a restore gives that to each domain without one. Unlike the earlier lower bounds, it follows every run that precedes the record, so no old receipt can end a live run. Earlier versions ignore the field.

**Rejected.** Setting the current time when a host reports the domain as shut off. After a restore, a definition on a former host would then void the placement of a later run. The modification time of an older backup's file has the same fault once the file is copied.

**Cost.** If an older version's backup is restored, and a new one is taken before a domain's host has reconnected, the second restore can need `vm place` for that domain.

**Left.** An older version's backup has no time, and neither has an old disk or an external etcd's snapshot. Their record is the same whether a receipt's run preceded or followed it, and a wrong guess deletes a running VM (`TestKnownBugOlderVersionsBackupIgnoresALaterRun`).

**Tests.** `TestBackupTimeOrdersTheReceiptsOfAnOlderVersionsRecord` in `internal/control/directory`, `TestRestoreGivesAnOlderVersionsDomainTheTimeOfItsBackup` in `internal/control/mirror`.
