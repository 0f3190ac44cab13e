# A restore loses a libvirt domain's stop or import

**Found by** the independent test of the operator's tools. Both are open.

**A lost stop.** The VM stays `running`, and a start on a later host is refused. A confirmed stop is not reported again, and a shut-off domain's report counts only for a VM that has never run. No fix was attempted.

**A repeated import** without `id` gives the VM a new ID, which ends its sessions. The ID of a first run is random, so the store cannot derive it.

**Rejected, without building it.** The store could adopt the ID of the unregistered VM with that VNI and address. But any host can report such a VM, so it could take the ID and the sessions of another VM that the backup lacks.
