# A guest ran on a host whose grant was void

**Found by** the independent test of hosts.

**Symptom.** A cancelled `virsh migrate --xml FILE` was repeated with the same file, and the VM was unreachable on the destination. Likewise, `withdraw` did not bring a QEMU guest back to its source after the destination had stopped it.

**Cause.** Both hosts had an exact epoch that the owner had passed. The file held an offer that the cancellation had voided. The destination's stop was a higher location, which ends the source's right to return.

**Fix.** A host that runs a guest and is refused asks the recorded owner for a grant, every 200 ms. The owner signs only after its own guest has left, only while the other nodes still have it as the owner, and only for one host. For QEMU that is the host from which the process had its offer, and the record stays on disk for an hour. For a domain it is a host that knows the run's ID from the metadata, unless a destination with the current offer has come. The grant has the epoch of the current offer, so that one and its spare stay valid.

**Rejected.** Accepting old epochs at the gateways would revive every disclosed key. Granting while the guest still runs on the source would let any former host take it during any migration.

**What remains.** With the owner's agent down, the guest needs `ovgate vm place`. A destination with an old offer does not get the source's list of idle connections. Both agents need this version.

**Cost.** A former host of a domain can ask too, between a migration's end and the claim of a destination whose agent is down. The source of a QEMU migration can take the VM for an hour after the destination's process has exited, as it could before unless the guest had been stopped.

**Tests.** `TestUnusualRuns/withdrawal` and `TestLibvirtInterruptions/migrations_with_an_old_definition` in `test/qemu`; `TestOnlyAHostThatMayHaveTheGuestIsEntitled` in `internal/host/hypervisor/qemu`.

The independent test of this fix found [cases with an agent's outage](old-definition-and-agent-outage.md).
