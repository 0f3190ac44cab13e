# Withheld heartbeats ended a healthy session with a short client timeout

**Found by** the independent test of the history.

**Symptom.** With the control nodes and two of three hosts down, `connect --client-timeout 7s` ended with `client_timeout`, although it reached its gateway.

**Cause.** A gateway that may be suspected sends a heartbeat only every 8 s, so that its clients ask for a verdict. The client counted that as an outage.

**Fix.** A client with a timeout below 16 s sends a Suspected frame. The gateway then sends that frame every 2 s in place of the withheld heartbeats. It restarts the client's timeout, and the client asks the witnesses at once.

**Not chosen.** Released clients take any frame for a heartbeat, so they must not get this one. TCP's acknowledgments are no evidence, since a frozen gateway's kernel sends them too.

**Cost.** A new frame type. Both ends must be upgraded.

**Tests.** `failures.TestWithheldHeartbeatsOutlastAShortClientTimeout` and `client.TestSuspectedFramesDoNotDelayAVerdict`.
