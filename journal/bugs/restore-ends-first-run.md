# A restore ended the first run of a domain that had migrated

**Found by** the author of the fix in [restore-resets-libvirt-sessions.md](restore-resets-libvirt-sessions.md).

**Symptom.** A backup was taken between an import and the host's first report. The domain ran and migrated. After the restore, the first host reported its idle definition, and the sessions ended with `vm_gone`.

**Cause.** The directory believes a "shut off" report about a VM that has never run, and the restored one had lost the run.

**Fix.** The directory first returns that VM. The host asks the gateways for its location, and confirms the stop unless it has a later epoch.

**Rejected.** A stop without a tombstone would leave the gateways a route to the host for good.

**Cost.** A second call for each domain that is imported while it is shut off. The fix needs both the agent and the control nodes.

**Test.** `TestLibvirtInterruptions/backup_before_the_first_report` in `test/qemu`.
