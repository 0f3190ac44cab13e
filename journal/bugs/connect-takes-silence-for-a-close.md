# `connect` reset a half-closed guest that still read, and exited with 0

**Found by** the independent tests of the core under load and of failover. The case without D-SACK was a documented limit.

**Symptom.** A guest half-closed and kept reading while stdin was idle. After 5 s, `connect` reset it and exited with 0, and later input got `EPIPE`. There were three triggers: the host was cut off before the first probe's answer, it was cut off just after a failover, or the guest sent no D-SACK blocks.

**Cause.** The gateway stored "the socket is open", which started as false. So no answer, a state that a failover had not carried over, and an answer that proved nothing all read as "closed". The client's copy of that answer started as "closed" too.

**Fix.** Both ends now store "the socket is closed", which only evidence sets:

- An answer to the probe without a D-SACK block counts only if this connection has seen such a block before. The handshake's probe usually provides one at no cost. Snapshots and failover tickets carry that fact.
- An unanswered probe withdraws the previous answer, which may have been a window update that crossed its probe. It also counts toward the host timeout, so a guest that stays silent causes an error and no hang.
- A RST for a probe or a keepalive shows the close on any system.
- The client also requires Ack frames for every written byte. By reading, answers to earlier probes could otherwise arrive for 5 s behind a deep queue, and be taken to cover later bytes.

**Rejected.** An error after 5 s wherever the close is unknown. It would still lose the late input, and fail every ordinary close of another system for a caller that inherits an idle pipe. Waiting is what a direct connection does.

**Cost.** With an idle, open stdin, `connect` outlasts the close of a guest without D-SACK until that guest forgets its socket, for which Linux and gVisor take 60 s. The same holds if the handshake showed no D-SACK block, as with `TCP_DEFER_ACCEPT`. A system whose keepalive answers restart that timer never forgets it. `--half-close-timeout` bounds the wait. A closed guest whose firewall has forgotten the connection before the first probe now causes `host_timeout`.

**Format.** Field 3 of `ConnectionSnapshot` was `is_socket_open`, and is now `has_dsack`. Both readings are safe across versions: an open socket had sent a D-SACK block, and an older gateway that reads "open" only probes again.

**Tests.** `scenarios.TestConnectWaitsForAGuestWithoutDSACK`, `scenarios.TestConnectWaitsForASilentHalfClosedGuest`, `client.TestGuestProbeAnswerDoesNotCoverLaterBytes` and those of `tcp/socket_probe_test.go`. The first two replace `TestHalfCloseTimeoutResetsAfterTheLastAcknowledgment`, which asserted the reset.
