# A repeated import after a restore reset a domain's sessions

**Found by** the independent test of the operator's tools.

**Symptom.** The backup predated the import. The operator repeated the import, without `id`, and the sessions ended with `vm_gone`.

**Cause.** The ID of a first run is random. The directory adopted only the IDs that it could derive.

**Fix.** The placement that a control node signs for a domain has a hash of its UUID, VNI and address. The directory adopts the ID in use if the report has such a placement for the imported VM. The agent adds the placement from its state file after a restart.

**Rejected.** Adopting the unregistered VM with that VNI and address: any host can report one, and so take another VM's ID.

**Cost.** 9 bytes in such a placement, and 8 in memory for each grant. It needs upgraded control nodes before the restore. An import that names a former host keeps the sessions, but needs `vm place` for new ones. A domain that is deleted, keeps running and is imported again after the tombstone's hour may keep the ID of its first run, as it did that of a later one.

**Tests.** `TestLibvirtRestores/repeated_import` in `test/qemu`; `TestRepeatedImportAdoptsOnlyTheIDOfItsOwnDomain` in `internal/control/directory`.
