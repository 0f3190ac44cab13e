# Repeated commands keep the brokers' links saturated after a zone's loss

**Found by** the [rehearsal with 280,000 sessions](../fleet-scale.md#the-rehearsal-280000-sessions-lose-a-zone). The independent test of the clients found that a new route did not end the backoff of a `Client` without a session.

**Cause.** The backoff from the brokers was in memory. `ovgate connect` gives up after 10 s, and its next run started as if the links were idle. Only an open session's connection had its route watched.

**Fix.** A backoff whose limit shows a stampede is stored beside the fallback tickets, and a `Client` loads it at its first `Dial`. It then sends one datagram to a broker at once, and a prompt answer ends the wait. A broker's answer deletes the entry. Each backoff has the source address of the route to a broker, and ends when that changes, also while a dial waits.

The backoff of a mere silence, and the expectation of a stampede after a gateway's crash, are not stored. They would delay the hedge of a user's next command from 0.3 to 3 s without any evidence of congestion.

1,500 users made each dial with a new `Client`, on brokers' links that need 10 s for them. One run each:

| Queue | Before | After |
| --- | --- | --- |
| 2 s | 75 s | 40 s, and 31 s with the change below |
| 10 s | | None had reconnected after 90 s |

**The simulator** called `DialOnce`, which has no backoff, and ignored a server's retry delay. It now calls `Dial` with a new `Client`, as `ovgate connect` does. `Dial` reports each of its attempts through package `dialtrace`, and each gets its own record, so that a retry hides no refusal from the checks. The route watcher stays off there: a simulated address change is that of a NAT, which no client can see in its routes, and the watcher would only shorten that fault.

**A regression.** Behind a proxy, without UDP, or at a round trip of over 230 ms, no probe ends the wait. The independent test of this fix saw 6 of 24 such clients fail a command without any request, after the brokers had returned. A stored wait now takes at most half of the connect timeout, unless the probe's answer is at least 0.5 s late (`TestStoredBackoffLeavesTimeForARequestUnlessTheProbeIsLate`).

**Cost.** For up to a minute after a stampede's last failed request, such a command starts up to 5 s late, and any command tries a second broker only after 3 s. At a steady round trip of 0.5 s or more, it can still fail without a request.

**Left.** In a queue of over 4 s, no request sees a sign of a stampede, so the limit falls to 2 s. By arithmetic even the limit of 30 s would not drain that link, because each abandoned connection draws repeated SYN-ACKs and RSTs. The next thing to try is to send no request while probes are late, where datagrams have passed. `client.TestKnownBugDeepQueueOfTheBrokersCausesNoBackoff` shows it.

For the same reason, `TestDialsBackOffWhileNoBrokerAnswers` allows a silent client 242 connections in ten minutes, and not its former 120. A dial that succeeds within 7 s of an outage's end needs a request every 5 s, and that needs a hedge if a broker stays down. That makes about 240.

**Tests.** `client.TestBackoffOutlastsItsClient` (with the mean jitter, 182 connections in an hour, or 362 without UDP), `TestStateDirectoryKeepsTheBackoffUntilABrokerAnswers`, `TestStoredBackoffEndsWithAPromptProbe`, `TestNewRouteEndsTheBackoffWithoutASession`, `TestInvalidStoredBackoffDelaysNoDial` and `traffic.TestEachAttemptOfADialIsRecorded`.
