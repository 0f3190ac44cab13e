# The client's conformance test aborted a Close

**Found by** repeated runs of the package's tests.

**Symptom.** `client.TestConnConformsToNetConn/BasicIO` had "unexpected c1.Close error: aborted by the client" in 1 of 124 runs of the package. With 50 repetitions on busy cores, 12 of 15 runs failed.

**Cause.** The test was wrong. `nettest` calls the pair's stop function when the reader has closed, without waiting for the writer's `Close`, which waits for the session's end. That function aborted both sessions.

**Fix.** It aborts only a session that is not closed, and waits for the end of both. On the same cores, 408 of 408 repetitions passed.
