# A gateway's second signal wrote no close records

**Found by** the independent test of the operator's tools. The previous release has it too.

**Symptom.** The documented way to end a drain left its sessions without `session_close` records.

**Cause.** The first signal restored the default action, so the second killed the process.

**Fix.** The second signal ends the incarnation as a verdict does: the loops reset and audit their sessions, and the gateway issues its own verdict. In one run of `drain.TestSecondSIGTERMResetsSessions` each, the clients' resets took 40 ms instead of 44 ms, and the guests' 40 ms instead of 3.1 s. The exit, now with status 0, waits up to 1 s for an unreachable control plane, and for the log's reader as after a drain. A third signal kills the process.

**Test.** `drain.TestSecondSIGTERMAuditsEachSession`.
