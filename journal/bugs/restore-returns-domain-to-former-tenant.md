# A restore gave a domain to its former tenant

**Found by** the independent test of the operator's tools.

**Symptom.** After the backup, a domain was deleted, imported for another tenant and started. After the restore, that tenant's session ended, and the former tenant opened a shell in the guest. Separately, a domain that had migrated since the backup and restarted while the store was lost was refused on its host.

**Cause.** The directory matched a report by the UUID alone. It ignored the stop of an ID that it did not know.

**Fix.** The hash in a signed placement now has one part for the UUID, and one for the tenant, VNI and address. Stop receipts have it too. If either is newer than the record, and only the second part differs, the directory deletes the record. The sessions continue, and a repeated import adopts their ID. The stop of an unknown ID finds its domain by the first part.

The independent test of the control plane found that a domain that started while the store was lost still went to its former tenant: the report of the new run overtook the receipt. That report now carries the receipt, which is applied first (`TestLibvirtRestores/start_while_a_later_import_is_lost`).

**Rejected.** Refusing the report but keeping the record: the domain's next start has no placement, and would go to the former tenant.

**Cost.** Such a restore does not return exactly to its backup. One more index entry for each domain. A change is missed once in 16 million.

**Limits.** A domain that has not run since its later import leaves no evidence on a host. Neither has a host on which it starts before the host of its last stop has reconnected. The order relies on the control nodes' clocks: on a store that may have rolled back, a clock that is set back between a run and the domain's next import can delete that import.

**Tests.** `TestLibvirtRestores/lost_import_for_another_tenant` in `test/qemu`; `lost_runs_test.go` in `internal/control/directory`.
