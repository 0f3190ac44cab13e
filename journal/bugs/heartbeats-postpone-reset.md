# A gateway's own heartbeats postponed a guest's reset

**Found by** the independent test of the clients. No release has it.

**Symptom.** A guest aborted while a released client without heartbeat datagrams wrote and did not read. The session hung instead of ending after 10 s. With a vanished client, such a session held up a drain beyond the client timeout.

**Cause.** To repair a [race between two queries](bytes-before-reset-dropped.md), any change of the client's queue counted as a read. Each Heartbeat frame changes it.

**Fix.** Only an increase of the count is progress again. The order of the two queries removes the race.

**Test.** Two cases of `session.TestScripts`, one for the heartbeat and one for the race.
