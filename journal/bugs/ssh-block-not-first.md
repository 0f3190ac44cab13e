# Plain `ssh` reached the previous tenant after a rerun of `config-ssh`

**Found by** the independent test of the clients.

**Symptom.** The user had put `ControlPath` at the top of `~/.ssh/config`. `config-ssh` said "is up to date", and after a login to staging, `ssh db.ovgate` ran in production. A general `ProxyJump` there captured every VM.

**Cause.** An existing block stayed where it was, and ssh keeps the first value.

**Fix.** Each run moves the first block to the top. The block ends with `Host *`, so that line stays behind if options would otherwise join the preceding section. `--remove` had that mistake too. Before a rerun, the proxy prevents the master ([ssh-master-guard.md](../ssh-master-guard.md)).

**Test.** `sshconfig.TestFirstBlockReturnsToTheTop`, `commands.TestSharedSSHConnectionsStayInTheirTenant`.
