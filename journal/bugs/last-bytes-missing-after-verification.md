# Four of 1,000,000 sessions lacked their last 3,556 bytes at the end of a run

**Found by** the [fifth series of large runs](../fleet-scale.md). A degraded gateway had moved the four in the last 30 s. **The cause is still unknown.** 4,302 transfers of short sessions on one machine, many under loss, did not show it.

**Why the run could not tell.** At the end of verification, the clients stopped recording and the cluster shut down. A delay, a hang and a loss all left the same record: frames without a delivery. The gateways' view was printed for five of the sessions that remained, and not kept.

**What a run now does.** While a session is open after verification, everything keeps running for up to 3 minutes. That exceeds a Linux guest's longest retransmission timeout. On several machines, each one waits while it has a session, a gateway reports one, or it cannot ask. The checker puts each such session in one class: `incomplete_late`, `incomplete_hung` or `incomplete_lost`. An example has each stream's sent and delivered bytes, the time of its FIN and last delivery, the holder that the client knows, and the gateway's listing before and after the wait.

All other checks still see the records as of the end of verification, so a late session fails the run as before. Wrong bytes and a false EOF count at any time.

**Reading for a cause.** These were read, and none has a state that waits without a timer or drops bytes: the freeze, commit and linger of `loop/departure.go`, the session's `Import`, `Attach` and `Flush`, and the client's Prepare, Redirect and reattachment steps. The client's polls and search, the successor's arrival and the transfer table were not read.

A delay fits the run's other figures. The clients' generator lag was 60 s at p99, and verification lasted 40 s. A client that is over 2 s late is moved as if offline, and one that is 3 s later has lost the connection with its Redirect. It then needs a poll and two handshakes, each with a timeout that a saturated client can miss again. This is a guess.

**Tests.** `checker.TestFinalWaitTellsADelayFromAHangAndALoss`, `traffic.TestSessionThatEndsAfterVerificationIsLate` and `workloads.TestRunnerFailsEachDefect/hang_until_the_end`.
