# A rollback fails a dial that no guest has answered

**Found by** the independent test of the core. It came with [the reset after a rollback](rollback-splices-a-stream.md).

**Symptom.** Dials between the exit of the destination's QEMU and `cont` ended with `connection_reset`.

**Cause.** Every leg began with progress on the VM's present host, which only a transferred one may have.

**Fix.** A new connection has none until the guest answers.

**Test.** `TestRollbackKeepsAnUnansweredDial`.
