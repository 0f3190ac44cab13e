# A connecting session left a migrating backend for unhealthy ones

**Found by** the independent test of the fix for [a session on a paused backend](session-stays-on-paused-backend.md), which caused it. No release has it.

**Symptom.** Three of a service's four backends were on a lost host, and the fourth paused for 3 s. Clients that connected in the pause were served 5.3 s after the resume. With 0.2.0 that took 0.1 s.

**Cause.** After 2 s of pause, a session tried every backend that was not paused, whatever its health, and each silent one took up to 2 s.

**Fix.** The session moves only if the first backend of the usual order is another one, and not paused. An unhealthy backend that recovers gets it after the next check.

**What remains.** Without health checks, a backend that drops SYNs still ranks before a paused one.

**Test.** `TestSessionLeavesAPausedBackendOnlyForOneOfAHigherRank`.
