# A short pause just after an agent's outage stalled sessions for 13 s

**Found by** the independent test of the hosts.

**Symptom.** An agent was down for 14 s, and its VM paused for 50 ms within 30 ms of its return. Up to 85 of 400 sessions whose guest only sends then waited for the guest's timer.

**Cause.** Idle connections get no probe if their VM was heard in the 200 ms before its pause. The packet that ended the outage met that condition. The new location also cancelled the resume that the host's heartbeats would have caused.

**Fix.** The route records each silence of over 1.5 s. Until the next resume has probed the connections, a pause does not count the VM as reachable. That needs no heartbeat, so it also covers outages too short for one to notice. A repair that waits for lost data continues through a short pause too.

**Cost.** A VM that was silent for 1.5 s since its last resume, and is busy at its pause, gets a probe on each idle connection. A VM that is silent at its pause always did.

**Tests.** `loop.TestPauseAfterASilenceProbesIdleConnections` and `tcp.TestShortPauseContinuesTheRepairOfLostData`.
