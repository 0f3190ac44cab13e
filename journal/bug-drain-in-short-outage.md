# A drain during a short outage was reported as `gateway_lost`

**Found by** the review of the journal.

**Cause.** The gateway closed the socket 1 s after its Reset frame. The returning client got only a RST, and asked its gateway for the cause only after an outage of 10 s.

**Fix.** The client asks after every silence of 2.5 s, and the gateway keeps the socket for 4.5 s, which delivers the frame after a shorter one. The 10 s were meant to keep these queries from delaying the resets for a lost gateway. But the verdict ends such a session while its query runs. An incarnation that has ended answers no such query until it has issued its own verdict.

**Cost.** An unreachable client holds up a drain for 4.5 s after its deadline instead of 1 s. The first value, 5 s, left `drain.TestDrainDeadlineResetsRemainingSessions` 0.3 s of its limit, and it failed on a busy machine. If a gateway freezes and is killed just before its verdict, each session sends one further query.

**Second fix.** A suspend stops the clock that measures the silence of a subscribed session, so one below 40 s still gave `gateway_lost`. The difference between the wall clock and the monotonic one now counts as an outage. A forward step of the wall clock costs one query if the connection breaks just after it. No real machine was suspended: the test moves the wall clock's reading.

**Tests.** `failures.TestClientLearnsOfADrainDuringAShortOutage` and `client.TestShortSuspendIsAnOutage`.
