# An alias named VM.ovgate ignored its HostName

**Found by** the independent test of the clients. With `Host db.ovgate` and `HostName db-new.ovgate`, ssh reached `db`, and a shared connection then served `db-new.ovgate` too.

**Cause.** The block connected to the name as typed (`%n`), while the host key and the control socket followed the `HostName` (`%h`).

**Fix.** The [alias check](ssh-alias-shared-connection.md) comes first, and an alias connects to `%h`. Other names keep `%n`, since `%h` is in lower case. `ovgate ssh VM` names a VM and no alias, so it sets `HostName` itself.

**Tests.** `TestManagedBlockSelectsOnlyVMsAndTheirAliases` in `internal/cli`, and `TestSSHAliasSharesNoConnectionAfterALogin`.
