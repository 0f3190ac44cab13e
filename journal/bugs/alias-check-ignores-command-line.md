# The alias check overrode a `HostName` that names no VM

**Found by** the independent test of the alias fix.

**How it showed.** `ssh -o HostName=ADDRESS alias` went through the gateway, and `Host web.ovgate` with an address as `HostName` no longer reached the VM web.

**Cause.** The second ssh does not see the first one's options, and any other `HostName` of `VM.ovgate` counted as an alias.

**Fix.** The block passes the `HostName` that ssh already has, and only a `HostName` that ends in `.ovgate` makes an alias.

**Left.** `Match exec` has no token for ssh's `-F`. [A later fix](included-ssh-block.md) reads it on Linux.

**Test.** `cli.TestManagedBlockSelectsOnlyVMsAndTheirAliases`.
