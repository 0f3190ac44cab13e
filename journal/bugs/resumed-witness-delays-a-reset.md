# A witness that resumed after a freeze delayed a killed gateway's resets

**Found by** [a failure of the promises' check](quorum-ends-before-the-verdict.md), in which 173 clients were reset after 6.26 s.

**Cause.** A node that resumes reads the heartbeats in its socket, and reports them as recent. `findLoss` took one such report for proof that a firewall had refused the connection, and waited for the verdict.

**Fix.** The client asks that witness again in each round. If it has received a further heartbeat, the report stands for good, as before. If it has missed the very next one, the report is withdrawn.

| Option | Judgment |
| --- | --- |
| Let another witness's missed heartbeat override the report | A gateway that is cut off from one witness and behind a rejecting firewall would lose its sessions. |
| Let any later missed heartbeat of the same witness withdraw it | One lost heartbeat during a long rejection would end the session. |
| Let a replaced incarnation take precedence | It helps only if the process restarts at once. |

**Cost.** Such a reset comes 400 to 650 ms after the witness's resume.

**Test.** `TestResumedWitnessDoesNotDelayTheResetAfterAKill` and `TestLostHeartbeatEndsNoSessionBehindARejectingFirewall` in `client`. The case was not reproduced on a cluster.
