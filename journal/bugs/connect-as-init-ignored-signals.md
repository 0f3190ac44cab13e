# As a container's first process, `connect` ignored signals

**Found by** the independent test of streams.

**Symptom.** After SIGTERM, `connect` kept running, and ended a truncated upload with EOF and exit status 0.

**Cause.** [An earlier fix](signal-false-eof.md) gave the signals their default action, and the kernel drops such signals for the first process of a PID namespace.

**Fix.** That process keeps the Go runtime's handler.

**Cost.** There, an end of stdin that arrives with the signal can still reach the guest.

**Test.** `scenarios.TestSignalEndsConnectInAContainer`.
