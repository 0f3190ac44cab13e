# A restore lost a libvirt domain's stop

**Found by** the independent test of the operator's tools.

**Symptom.** A domain that had stopped since the backup stayed `running`. If it had also migrated, a start on its last host was refused.

**Cause.** Only the store knew of a confirmed stop, and an operator cannot repeat one.

**Fix.** The answer to a stop has a signed receipt. The agent saves the last one of each domain, and sends them after each snapshot of the feed. The directory stops the VM if it has that run as the current one or, after a restore, an earlier run. The time of a run's acceptance now increases for each VM, whatever the clocks.

**Rejected.** Believing a shut-off domain's report: a former host may keep the definition, a failed return migration gives it any reason, and a transient domain leaves none. Asking the gateways: their tombstones last an hour.

**Cost.** A new procedure, and for each registered domain that has stopped on a host, a file and a call after each snapshot. A receipt is lost with the agent's disk, with its crash just after the answer, and with the signer's certificate.

**Tests.** `TestLibvirtRestores/lost_stop` in `test/qemu`; `stop_receipts_test.go` in `internal/control/directory`.
