# The ssh block sent every host of Net::SSH through ovgate

**Found by** the independent test of the clients. It came with the [alias check](bug-ssh-alias-shared-connection.md), so no release has it.

**Symptom.** After `config-ssh`, Ruby's Net::SSH ran a command for the user's own server `db` in the VM `db`. libssh no longer reached `db.ovgate`.

**Cause.** Both read `~/.ssh/config`. Net::SSH ignores `originalhost` and `exec`, which left `host "*,..."`. libssh matches no line with `originalhost`.

**Fix.** The list of hosts starts with its negations. OpenSSH reads it as before, and Net::SSH as "no host". A last `Match` line selects `*.ovgate` for the libraries alone. The first attempt gave it `%n`, which neither library expands.

**Not chosen.** `!host` breaks asyncssh 2.10 for every host. A plain `Host *.ovgate` would apply to OpenSSH too, and override [an alias's own proxy](bug-ssh-block-overrides-proxy.md).

**Left.** As in 4926c63, the two libraries ignore the own proxy of an alias whose name ends in `.ovgate`, because the block comes first. paramiko evaluates `exec` with its optional package `invoke`, and fails for every host without it. With the block of 4926c63 it failed on `Match final`. Only `exec` recognizes an alias in time.

**Tests.** `cli.TestSSHLibrariesUseTheBlockOnlyForVMs`, `TestKnownSSHLibrariesIgnoreTheProxyOfAnAliasWithTheSuffix` and `TestKnownParamikoNeedsInvokeForTheBlock`.
