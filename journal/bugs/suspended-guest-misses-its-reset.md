# A suspended guest is not reset at its resume after a gateway's crash

**Found by** the independent test of the hosts.

**Symptom.** A domain is suspended, a neighbor's broadcasts fill its TAP device's queue, and a gateway is killed. After the resume, the idle guest keeps that gateway's connection for 28 s. After a suspension of 11 minutes it keeps it for good.

**Cause.** A suspended VM stays attached. The agent spent its 10 rounds of tickles and its 20 probes on a guest that could not answer, the full queue dropped them, and the entry expired. Nothing restarted the rounds at the resume.

**Fix.** No connection ages during a suspension, and its end restarts the rounds. The rounds still run during the suspension, since they also decide which connections are dead and expire the records for failovers.

**Test.** `TestSuspendedGuestIsResetAtItsResume`, with suspensions of 30 s and an hour.
