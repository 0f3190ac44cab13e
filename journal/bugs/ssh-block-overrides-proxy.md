# The ssh block ran a command in another tenant's VM

**Found by** the independent test of the clients.

**Symptom.** An alias of `db.ovgate` had its own `ProxyCommand` for the tenant staging. In six configurations, its command ran in the block's tenant. An alias that depended on the user was not recognized, and neither was any if ssh was not in `PATH`.

**Cause.** The check for an own proxy had exceptions: a `HostName` that ssh already knew, a name that ends in `.ovgate`, and a proxy that other hosts have too. The second ssh also lacked the first one's options.

**Fix.** The exceptions are gone, and the block is inactive in the second ssh, so any proxy there is the user's. On Linux that ssh gets the caller's `-F`, `-J`, `-P`, `-l`, `-o`, `-p` and user.

The independent test of this fix found that `VM.ovgate` with a proxy on the command line still got the block's `ControlPath`, and so shared a connection across tenants. The block now leaves that command alone too. So `ovgate ssh` shares connections only with a `ControlPath` of the user's.

**Cost.** A `ProxyCommand` under `Host *` applies to aliases again, as in 4926c63; the test had expected the opposite. `VM.ovgate` takes up to two more checks.

**Left.** macOS gets the options from `kern.procargs2`. That compiles, and `TestProcargsYieldOnlyTheArguments` checks the parser, but no Mac was available to run it. Other systems do not pass the options. `Match exec` needs a working `SHELL`, and `Match final` is [worse](ssh-block-changes-other-hosts.md).

**Tests.** `TestManagedBlockSelectsOnlyVMsAndTheirAliases`, `TestSecondPassLeavesAnAliasWithAProxyAlone` and `TestIncludedBlockFindsTheAliasesOfTheSelectedFile` in `internal/cli`.
