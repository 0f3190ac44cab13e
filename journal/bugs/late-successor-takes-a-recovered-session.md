# A late successor could take a session from the gateway that had recovered it

**Found by** seed 103269 of `TestFailovers`, one of 5,000 new ones. No real run has shown it.

**Symptom.** A holder died just after its commit, and its successor was cut off from the host. The client failed over to a third gateway. The agent then lost its record, and granted the successor's claim, which superseded the live session.

**Cause.** Such a claim needs a verified fence once the predecessor has a verdict. Only the successor checked that, and it learned the verdict a second after the agent.

**Fix.** The claim names the predecessor until its first grant, and the agent checks its own verdicts too.

**Left.** An agent of 0.2.0 ignores the field. So does, in effect, a next agent that still lacks the verdict, as in seed 400233. `conntrack.TestKnownBugAgentWithoutRecordAndVerdictGrantsALateSuccessor` shows that.

**Cost.** A message has 9 claims of sessions with failover instead of 10.

**Test.** `deterministic.TestLateSuccessorTakesNoRecoveredSession` runs that seed.
