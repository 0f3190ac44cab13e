# The ssh block sent every host of Net::SSH through ovgate

**Found by** the independent test of the clients. It came with the [alias check](ssh-alias-shared-connection.md), so no release has it.

**Symptom.** After `config-ssh`, Ruby's Net::SSH ran a command for the user's own server `db` in the VM `db`. libssh no longer reached `db.ovgate`.

**Cause.** Both read `~/.ssh/config`. Net::SSH ignores `originalhost` and `exec`, which left `host "*,..."`. libssh matches no line with `originalhost`.

**Fix.** The list of hosts starts with its negations. OpenSSH reads it as before, and Net::SSH as "no host". A last `Match` line selects `*.ovgate` for libssh alone. The first attempt gave it `%n`, which libssh does not expand. The second also matched for Net::SSH and paramiko. The independent test of that fix found that they then ignored an alias's own proxy, and that Net::SSH gave a name with quotes to the shell. Neither reached a VM with the block of 4926c63.

**Not chosen.** `!host` breaks asyncssh 2.10 for every host. A plain `Host *.ovgate` would apply to OpenSSH too, and override [an alias's own proxy](ssh-block-overrides-proxy.md).

**Left.** As in 4926c63, libssh ignores the own proxy of an alias whose name ends in `.ovgate`, because the block comes first. paramiko evaluates `exec` with its optional package `invoke`, and fails for every host without it. With the block of 4926c63 it failed on `Match final`. Only `exec` recognizes an alias in time.

**Tests.** `cli.TestSSHLibrariesUseTheBlockOnlyForVMs`, `TestKnownOnlyLibSSHIgnoresTheProxyOfAnAliasWithTheSuffix` and `TestKnownParamikoNeedsInvokeForTheBlock`.
