# The revocation of an offer broke `virsh migrate --xml` without the source's agent

**Found by** the comparison of the promises with those of 4926c63.

**Symptom.** A domain migrated twice with one file, over 30 s apart, and the source's agent was down in the second migration. The sessions hung. In 4926c63 the spare grant had carried them.

**Cause.** The [revocation](former-host-takes-domain.md) voids that grant, so only the source could sign another.

**Fix.** The owner signs a fallback grant to the old spare key, and gives it to the gateways. It revokes only once all have acknowledged it. A refused host asks the gateways too. Each probes the owner, and releases the grant after four consecutive probes without a claim. A session needs only its own gateway, which has the grant for as long as it has the session. The echo returned 0.9 s after the migration, in one run.

**Rejected.** Undoing the revocation lets the previous host take the VM from a healthy owner. A key for the whole run would serve files of any age, but give every former host that right during each restart of the owner's agent. In 4926c63 only the previous host had it.

**Why a former host keeps some right.** With `--xml`, libvirt gives the destination only the file and the guest's state. A former host has had the same file and an earlier state, and no other node knows a later one. So it can send every message that the destination can. Only the source can contradict it: not while its agent is down, and not after the guest has left, because libvirt does not name the destination. Every design that carries such a migration therefore accepts the former host in those two cases. `hosts/former_host_takes_vm.py` in `test/knownbugs` shows the first 30 s.

**Cost.** Two mesh messages, and one grant in each gateway's memory for each migrated domain. The previous host can take the VM while the owner's agent is down or cut off from one gateway, as in 4926c63. Beside an older gateway or agent, nothing is revoked: the independent test of this fix found that an older destination never asks.

**Tests.** `TestRevokedOfferWithoutSourceAgent` in `test/qemu`; `TestFallbackGrantNeedsAnOwnerThatMissesItsProbes` in `internal/gateway/locator`.
