# Session hours were counted twice, or after the session's end

**Found by** the independent test of tenants and access.

**Symptom.** Ten sessions that moved during a pause of 30 s counted 591 s instead of 303 s. A session that was reset after 6 s counted 57 s, because its client was offline.

**Cause.** The meter ran until the gateway released the session. That waits for the successor's acknowledgment, or for the client to take the result.

**Fix.** The time ends where the session's summary is recorded, which is at its result or at the commit of its transfer. The same runs now count 303 s and 6 s.

**Test.** `loop.TestSessionTimeEndsWithTheSummary`.
