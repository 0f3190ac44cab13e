# A slow guest outlasted its tickles

**Found by** a failure of `host.TestVerdictResetsIdleConnections` in CI, on a machine short of CPU time. Two gVisor guests never confirmed their resets, and one missed a reset for 30 s.

**Cause.** gVisor's warnings show that its listeners worked through queued tickle SYNs for 17 s. The agent's ten rounds ended after 6 s, answered or not. So no tickle followed the RST for a late answer until the sweeps, 30 s apart, and only such a tickle confirms a RST or replaces a lost one. The late answers arrive together, and can overflow the queue of RSTs.

**Staging.** Busy loops on one core slow the agent as much as the guest, so the test passed, although that queue overflowed. A guest whose input or output waited for 9 s left the table unconfirmed as in CI, and passed with the fix. The missed reset itself was not repeated.

**Fix.** A socket's first answer restarts the rounds of its connection. Later answers do not, so a guest cannot prolong them without a limit.

**Test.** `datapath.TestAnswerAfterTheLastRoundRestartsTheRoundsOnce`.
