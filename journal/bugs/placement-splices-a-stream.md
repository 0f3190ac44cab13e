# After a rollback with `vm place` or a new offer, a session delivers a spliced stream and exits with 0

**Found by** the independent test of the core. 0.2.0 has it too.

**Symptom.** The destination's host is lost after its copy of the guest has run. The source's copy continues, and the operator runs `vm place`. A download has a line of the discarded copy and ends with EOF, or it hangs. The same followed `cont` and a new `offer` without `withdraw`.

**Cause.** These are gaps in [the first fix](rollback-splices-a-stream.md). A placement begins a generation, and the gateway then forgot each connection's last progress. A new offer recorded the withdrawn epoch, but no location carried it.

**Fix.**

1. A placement resets each session that has advanced in a fork of the placed host's last run. Those are the sessions that drop that host's segments.
2. A route keeps the last run of every host that a QEMU migration has left. With only the previous host, the splice remained once the destination had stopped under an offer of its own.
3. An offer first withdraws the earlier one if the guest has stopped under that. An offer that is only repeated takes no epoch from its destination.

**Cost.** A placement does not tell a rollback from a real migration back that the gateway has missed, so it resets those sessions too, unless [the source has announced its copy's exit](placement-resets-a-returned-vm.md). A wrong byte would be worse. Placements on other hosts, and after handoffs of the API, keep their sessions.

**What remains.** The third part needs a source's agent that has seen the stop, and has not restarted since. An earlier placement, while the guest is on the destination, still clears what the gateway knows.

**Tests.** `TestPlacementEndsOnlyASessionThatIsAheadOfItsHost`, and the step `new offer after a rollback` of `TestUnusualRuns`. The first replaces `TestPlacementAtALowerEpochKeepsTheSession`, which expected the session of this bug to continue.
