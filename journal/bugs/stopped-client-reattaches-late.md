# A client that was stopped during an outage continues 2.5 s late

**Found by** the independent test of the network's faults: 11 of 32 sessions after a SIGSTOP of 6 s.

**Cause.** The late timers counted as 4 s of lag, which then separated the polls.

**Fix.** A lag above 4 s is ignored. A process that lacks CPU time has shorter ones too. All 12 sessions of the next run continued within 0.5 s.

**Left.** A stop of 1 to 4 s still looks like a lack of CPU time. Ending the lag at the next punctual timer was rejected without a trial: Go runs a goroutine that a timer has woken before those in its run queue, so a starved process has punctual timers too.

**Test.** `client.TestStopOfTheProcessDelaysNoPoll`.
