# `vm place` on a former host resets the sessions without a rollback

**Found by** the independent test of [the fix for a spliced stream](placement-splices-a-stream.md), and by `TestGuestTimers` in CI, before a release.

**Symptom.** A VM left a host under an offer, and later returned to it without one. `vm place` then reset its sessions as rolled back.

**Cause.** The gateway took each placement on a former host for the continuation of the stopped copy there. We had accepted that as the fix's cost, but it broke a documented promise.

**Fix.** The source states what only it knows. When the QEMU process of an offered guest exits, its agent sends `GuestExit` with its last epoch to every gateway. A placement on that host is then no rollback. The message goes out four times in 21 s without an answer, since its loss only causes the reset.

| Option | Why not |
| --- | --- |
| Take the guest's stop on its current host for a migration | A destination that has panicked or was stopped before a rollback looks the same. |
| Take a refused claim at a lower epoch for a new process | A restarted source states such an epoch too, and an operator may place the VM before the attachment. |
| Hold the sessions until the placed host answers a question | It would survive any loss, but needs a timer and a state for each route. |
| Undo the earlier fix | That gave wrong bytes with a status of 0. |

None of these was built.

A first version asked for the exit after it had canceled the follower's context, which closes the process's descriptor. It missed 2 of 8 exits.

**Cost.** One new message, which 0.2.0 ignores, and four datagrams to each gateway for each QEMU migration.

**The independent test of this fix** found three spliced streams that the reset had prevented. 0.2.0 has no protection against them either.

| After the migration from A to B | State |
| --- | --- |
| B dies. A is continued, migrates to a new process on A, and is placed. | Fixed: the exit of a guest that has run again under the same offer is not announced. Two attempts to read that from the role failed, because the guest pauses again. Only the tester's script shows that. |
| The migration went through a file. B dies, and the file is restored on A and placed. | Open. The same file on a third host was never noticed. |
| The guest returns to A without an offer and is placed. That copy dies, and B is continued and placed. | Open: a placement clears the route's history, as it does on a third host. |

**What remains.** Those two, and the reset if the agent is of 0.2.0, misses the guest's stop, or is down or cut off at the exit, or if the guest has stopped twice under its offer.

**Tests.** `TestPlacementEndsOnlyASessionThatIsAheadOfItsHost`, and the unchanged step `unplaced guest` of `TestGuestTimers`.

**Replaced.** [The check of the guest's lineage](../guest-lineage.md) has since replaced `GuestExit`, and ends both open cases. The reset remains only for guests without TCP timestamps.
