# `vm import` accepts the ID of a deleted VM that only its host knew

**Found by** the independent test of the operator's tools, after a restore that had lost the VM.

**Cause.** The deletion only removed the record of the unregistered VM.

**Fix.** The record stays for an hour, marked as deleted and without its address, and an import of its ID is refused. It is no tombstone, which goes to the gateways: any host could then end the sessions of a VM that the store lacks, by reporting and deleting its ID.

**Test.** `TestDeletedUnregisteredVMFreesItsAddressButNotItsID`.
