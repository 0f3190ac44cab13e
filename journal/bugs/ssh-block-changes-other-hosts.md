# `config-ssh` changed the settings of other hosts

**Found by** the independent tests of the clients and of users' reports. After `config-ssh`, an unrelated alias had another `User`, `ForwardAgent yes` and a `ProxyJump` to itself.

**Cause.** One `Match final` makes ssh read the whole file again, and match each `Host` line against the `HostName`.

**Fix.** The block [no longer has `Match final`](ssh-alias-shared-connection.md), except on Windows, where the bug remains.

**Test.** `TestManagedBlockSelectsOnlyVMsAndTheirAliases` compares all of `ssh -G` before and after.
