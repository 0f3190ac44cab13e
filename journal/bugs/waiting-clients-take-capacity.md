# The clients of a filtered backend took all of a gateway's sessions

**Found by** the independent test of [the longer wait](published-connect-timeout.md).

**How it showed.** With `--max-sessions 200`, 10 clients a second connected to a filtered service and closed. After 22 s a healthy service reset its clients, and dials got `no_session_capacity`. Two such clients held up `drain --wait` for 121 s.

**Cause.** Each waited 2 minutes instead of 5 s, and nothing bounded their number. Clients that stay connected do the same.

**Fix.** The wait beyond 5 s uses only spare capacity: a tenant has as many such sessions as remain free. Each checks that every 250 ms, so they also yield to sessions that come later. In a drain, a client that has ended its stream without a byte waits only the 5 s.

**Conflict.** A client that has sent a request and its FIN still holds up a drain for up to 2 minutes. The gateway has acknowledged that request, and TCP does not show whether the client has closed or waits for the reply. Confirmed data ranks higher, and `--deadline` ends such a session.

**Cost.** On a gateway that is nearly full, a full accept queue or a silent host again resets a new published client after 5 s.

**Tests.** `published.TestWaitingClientsLeaveCapacityForOtherSessions`, `TestDrainWaitsOnlyForClosedClientsWithARequest` and `session.TestScripts`.
