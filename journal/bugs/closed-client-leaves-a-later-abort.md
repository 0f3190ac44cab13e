# After a change of the brokers, `forward` left its older sessions at the gateway

**Found by** the independent test of the clients.

**Symptom.** A session that ended during an outage stayed `client_detached` for 12 hours, and its guest's socket stayed open, although `forward` was online again.

**Cause.** `forward` closes its `Client` when a login changes the brokers or the CA. The sessions continue, but that close had also canceled the repetition of their End frames.

**Fix.** `forward` leaves the previous `Client` open. Its standby connections expire within 15 minutes.

**A failed attempt** let the library repeat the End of a session that had outlasted `Close`. A program that closes its `Client` before its sessions, as some tests do, then kept a goroutine for up to 12 hours.

**Test.** `TestForwardEndsAnOlderSessionAfterAChangeOfTheBrokers`.
