# Ctrl-C in one terminal ended the ssh shells of the others

**Found by** the independent test of the clients.

**Symptom.** With `ControlPersist`, Ctrl-C or a hangup in the first terminal closed the shared connection, and Ctrl-Z stopped it.

**Cause.** The master leaves the terminal with `setsid`, but its proxy stayed in the first command's process group.

**Fix.** The proxy of an OpenSSH client calls `setsid` when its session opens.

**`setsid` alone is not enough.** Before its authentication, ssh dies of Ctrl-C without a signal to its proxy, which would then wait for ever for a silent server. So the proxy treats the close of its stdin pipe as SIGHUP. ssh never half-closes that pipe. Other parents may, so they get neither change.

**Test.** `commands.TestSharedSSHConnectionOutlivesTheSignalsOfItsFirstTerminal`, `commands.TestSSHProxyEndsWithAnInterruptedClient`.
