# `vm delete` exited with 0 and kept the VM

**Found by** the independent test of the operator's tools.

**Symptom.** A libvirt domain stopped while the command ran, and kept its name and address.

**Cause.** The command resolves names to IDs first. A stop changes the ID, and the deletion of an unknown ID is no error.

**Fix.** If fewer VMs were deleted than named, the command repeats the deletion for those with the same tenant, name and provider ID. `vm report-lost` still takes only the given IDs.

**Test.** `TestDeletionFollowsADomainToItsNextID` in `internal/cli`.
