# A listing misses a session that moves three times

**Found by** reading the listing's rounds. It is not fixed.

**Symptom.** `session list` lacks a session that has left each gateway just before its answer, in each of three rounds.

**Cause.** The gateways answer at different times, and the control node asks those with new arrivals only twice more.

**Attempt.** 47214b85 repeats until no gateway has a new arrival, for up to 5 s. It listed a session that moved 20 times. The next commit reverts it, because arrivals never stop during a drain. With one simulated gateway that always has a new arrival, one listing took 5.0 s and 1,162 requests for its sessions, instead of 15 ms and 3. Failing after the third round would fail every listing during a drain.

**Test.** `control.TestKnownBugListingMissesASessionThatKeepsMoving`.
