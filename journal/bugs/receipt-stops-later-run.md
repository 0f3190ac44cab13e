# Stop receipts stopped a later run, or were not applied

**Found by** the independent test of the operator's tools, in [the receipts' first version](restore-loses-domain-changes.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After an upgrade, a rollback and a second upgrade, a running domain's sessions were reset. | The released version stores no time with a run, so that run seemed older than any receipt. | The record names the run to which its time belongs. A run without a time [precedes no receipt](receipt-deletes-running-vm.md). |
| An old disk or an external etcd's restore lost a stop. | Only `ovgated restore` counted as a rollback. | So does every store that no other member has checked. |
| So did the restore of a backup from before the import, followed by that of the right one. | The agent deletes the receipt of an unknown domain. | For a week after a restore, such a receipt is ignored instead of refused. |

**Cost.** 18 bytes in a domain's record.

**Limits.** With an external etcd, the order relies on the control nodes' clocks if a domain is imported again.

**Tests.** `stop_receipts_test.go` in `internal/control/directory`.
