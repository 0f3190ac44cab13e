# A drain during a short outage was reported as `gateway_lost`

**Found by** the review of the journal.

**Cause.** The gateway closed the socket 1 s after its Reset frame. The returning client got only a RST, and asked its gateway for the cause only after an outage of 10 s.

**Fix.** The client asks after every silence of 2.5 s, and the gateway keeps the socket for 4 s, which delivers the frame after a shorter one. The 10 s were meant to keep these queries from delaying the resets for a lost gateway. But the verdict ends such a session while its query runs. An incarnation that has ended answers no such query until it has issued its own verdict.

**Cost.** An unreachable client holds up a drain for 4 s after its deadline instead of 1 s. If a gateway freezes and is killed just before its verdict, each session sends one further query.

**Earlier values.** `drain.TestDrainDeadlineResetsRemainingSessions` expects `--wait` to return within 5 s of the deadline, and failed on a busy machine with a value of 5 s. The gateway's next report adds up to 0.5 s and the command's next poll 0.25 s, so 4.5 s could exceed it too. With 42 unreachable sessions instead of the test's two, 56 runs each returned up to 4.92 s after the deadline with 4.5 s, and 4.44 s with 4 s. By calculation, 4 s cover the frame's retransmission for a timeout of up to 250 ms, and 4.5 s up to 280 ms. Above that, an outage just below 2.5 s can still give `gateway_lost`.

**Second fix.** A suspend stops the clock that measures the silence of a subscribed session, so one below 40 s still gave `gateway_lost`. The difference between the wall clock and the monotonic one now counts as an outage. A forward step of the wall clock costs one query if the connection breaks just after it. No real machine was suspended: the test moves the wall clock's reading.

**Tests.** `failures.TestClientLearnsOfADrainDuringAShortOutage` and `client.TestShortSuspendIsAnOutage`.
