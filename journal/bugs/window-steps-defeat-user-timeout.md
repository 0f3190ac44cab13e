# A published client that never read outlived its server's TCP_USER_TIMEOUT

**Found by** the independent test of the ssh and stream fixes.

**Symptom.** With a timeout of 10 s, the connection was still open after 60 s. A direct connection ends after 10 s, and one through 0.2.0 after 11 s.

**Cause.** The [window steps](sleep-truncates-closed-reply.md) applied to every session, and each one restarts the guest's timer. Anyone on the internet could so hold a server's thread and send buffer for 29 h.

**Fix.** A published session gets no steps. Its client cannot reattach, so there is no long absence to bridge. The connection ends after 10 s again.

**Cost.** A published client that stops reading for minutes can lose the reply of a server that has closed, as on a direct connection.

**Test.** `session.TestPublishedSessionGetsNoWindowSteps`.
