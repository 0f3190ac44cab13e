# A Prepare or Resume that had timed out took effect after Cancel

**Found by** the test that followed reports about similar systems.

**Symptom.** The destination's agent was frozen for 0.6 s. The hypervisor gave up its call, and `Cancel` succeeded. The agent then ran the first call, and stayed prepared for 6 hours, or announced the VM.

**Cause.** Calls on two connections have no order, and a `Cancel` without a preparation recorded nothing.

**Fix.** `Prepare` and `Resume` check under the event lock that their caller has not closed the connection or reset the stream. A `Cancel` with `expected_epoch` refuses that handoff even without a preparation.

**What remains.** A retry may have the same offer, so nothing tells it from a late `Prepare` whose caller has kept the call open. The API's page says to close it.

**Cost.** One `poll` for each of the two calls.

**Test.** `TestPrepareOfAClosedConnectionHasNoEffect` in `internal/host`, and `TestCancelWithoutPreparationRefusesTheHandoff` in `internal/host/placement`.
