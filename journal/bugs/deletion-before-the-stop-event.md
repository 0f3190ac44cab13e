# A deletion on a frozen source ended a living VM

**Found by** the independent test of the [previous fix](deletion-on-the-source.md).

**Symptom.** The source's agent was frozen during a QEMU migration to a destination with `-S`. A `delete` that was queued before SIGCONT ended the VM.

**Cause.** The source ignored its offer while it had the guest as running, and the call preceded QMP's events.

**Fix.** The source asks the destination of every outstanding offer. A query of QMP would still race with the migration, and fail with a hung monitor.

**Cost.** The deletion of a running guest with an offer needs the exit of the destination's QEMU first, or `withdraw`.

**Test.** `TestDeletionBeforeTheStopEvent` in `test/qemu`.
