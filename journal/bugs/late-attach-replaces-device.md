# A late Attach gave a session's bytes to another guest

**Found by** the independent test of the operator's tools.

**Symptom.** An `Attach` timed out while the agent was frozen, and one with a new device succeeded. The first then moved the VM back to the old device, which had another guest.

**Cause.** `Attach` and `Abort` can replace a device, but only `Prepare` and `Resume` checked that their caller still waits.

**Fix.** All calls that connect a VM share that check.

**Test.** `TestAbandonedCallDoesNotReplaceTheDevice` in `internal/host`.
