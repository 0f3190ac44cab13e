# `ovgate --failover ssh` used a shared connection without failover

**Found by** the independent test of the clients.

**Symptom.** The job ended with 255 at its gateway's crash.

**Cause.** The socket's name had only the token, the tenant and the destination.

**Fix.** It also has the effective failover setting and client timeout.

**Test.** `sshconfig.TestScopesHaveDifferentSockets`, `commands.TestSSHCommandsShareOnlyASessionWithTheirSettings`.
