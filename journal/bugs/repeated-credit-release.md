# A short outage reset idle sessions for releasing too much credit

**Found by** the independent test of streams.

**Symptom.** Under memory pressure, a client's outage of 6 s ended its sessions with "released 65536 bytes of credit, expected at most 0".

**Cause.** The gateway repeats Reclaim at each timer visit. The client answered each accumulated request, and the second answer gave away its initial credit.

**Fix.** The gateway shrinks the window by at most its growth, and returns the excess in a Credit frame. A flag for a pending request was rejected: a client that has used its credit never answers.

**Cost.** None.

**Test.** `session.TestRepeatedReleaseKeepsTheInitialCredit`.
