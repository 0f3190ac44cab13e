# An import revives a deleted VM's ID after an hour

**Found by** a review of [control-writes.md](../control-writes.md). It is open.

**Symptom.** An hour after a VM's deletion, `CreateVMs` accepts its ID again. With a simulated clock, the directory refused it after 59 min and accepted it after 60.

**Cause.** The tombstone has expired, and an import may name any ID.

**Conflict.** The store's size follows its records and not its uptime, and a deleted VM stays one hour. An import must also accept unknown IDs, for VMs that a backup lacks and for providers that choose them. Telling those from every ID that was ever deleted takes space for each deletion, and each stop of a libvirt domain is one.

**Rejected, without building them.** A filter of fixed size refuses more and more valid IDs. A creation time in the ID misses the providers' IDs, and refuses an old VM that a restore has lost. A longer retention only moves the limit.

**What holds.** No session of the deleted VM is left by then. That a hypervisor never reuses an ID is a stated condition of P2.
