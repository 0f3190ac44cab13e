# Two SIGTERMs within 100 ms lost a third of a gateway's sessions

**Found by** the independent test of transfers and failovers.

**Symptom.** 102 to 130 of 400 sessions ended with `connection_reset`: the gateway "names the successor """.

**Cause.** A capacity answer counted for 1 s, also after its sender's verdict. The mesh then had no name for that gateway, the holder sent a Prepare frame without one, and the client took it for a protocol violation. A Redirect frame could lack its name too, if the verdict came just before the commit, or if a tombstone followed a gateway that it had not met.

**Fix.** The planner drops a candidate at its verdict, and a transfer without a name is canceled. The commit uses the name from the transfer's start. A tombstone keeps its last named holder, who redirects in turn or has a verdict; without any, it denies the session, and the client searches. So clients of 0.2.0 are safe too. A newer client answers an unusable Prepare frame with Unready, and takes an unusable Redirect frame as a denial.

**Cost.** None.

**Test.** `TestTransferToAnEndedSuccessorIsCanceled` and `TestTombstoneKeepsTheLastNamedHolder` in `internal/gateway/loop`; `TestPrepareWithoutANameKeepsTheSession` and `TestRedirectWithoutANameStartsASearch` in `client`.
