# With a session limit, a public port admitted one client for each round trip

**Found by** the independent test of the published services.

**Symptom.** With a control node 10 ms away, the last of 3,000 clients waited 36 s. Clients that stayed in the accept queue for 10 to 20 s dropped off the backups' lists.

**Cause.** A port admitted its clients in turn, and each admission waited for the control node.

**Fix.** Each client of a limited tenant has its own goroutine, and the port keeps accepting. The gate counts such a client before the wait, which bounds them. A backend counts it from its selection on, or a burst would choose one backend. Other tenants' clients need no goroutine. The 3,000 clients were served in 2.5 s (one run, on one core).

**Test.** `TestWaitingAdmissionDelaysNoOtherClient` in `internal/gateway/public`. It replaces a test with one client for each port.
