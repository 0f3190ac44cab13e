# One witness's freeze delayed resets beyond 5 s

**Found by** the independent test of fault histories.

**Symptom.** A control node was frozen until 2 s after a gateway had frozen. The verdict came at 3.3 s, but 5 of 25 clients were reset after 5.3 s.

**Cause.** The resumed witness reads the queued heartbeats, and reports too short a silence. A client computed the verdict's time from that one answer, and asked nobody until then.

**Fix.** After 1.5 s of that wait, the client asks the next witness. That also covers a witness whose heartbeats were delayed elsewhere. The slowest client now took 4.0 s, and 4.7 s with idle sessions.

**Rejected.** The client's own silence bounds the gateway's death only within a heartbeat interval, which still allows 5.3 s.

**Cost.** A third query from each client that notices the silence within 1.8 s. Four expected counts of the test grew for that.

**Test.** `client.TestQuerySchedule`, case "resumed witness".
