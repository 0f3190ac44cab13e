# An ssh alias ran its command in the previous tenant

**Found by** the independent tests of the clients and of users' reports. With `Host database`, `HostName db.ovgate` and a general `ControlPath`, `ssh database` reused the first tenant's connection after a login to another.

**Cause.** The managed block set an alias's `ControlPath` under `Match final`. ssh keeps the first value, which was the user's.

**Fix.** The block recognizes an alias in the first pass. A `Match exec` runs `ovgate config-ssh --check-alias`, which gets the `HostName` from `ssh -G`. That ssh reads the block too, and an environment variable ends the recursion. The inner command prints its file's name, which shows whether the default configuration includes that file; if not, the lookup is repeated with `-F`. Names with a character that a shell interprets between single quotes never reach the command. An alias with a `ProxyCommand` of its own keeps it, since that may name another tenant.

**Not chosen.** A closing block also comes after the user's value. Listing the present aliases on a `Host` line misses those that are added later.

**Cost.** Each ssh command, to any host, runs `ssh -G` two to six more times, and with it the user's own `Match exec` commands.

**Left.** The argument of `exec` cannot hold a double quote. On Windows, and if the program's path has one, the block still uses `Match final`. Windows has no control sockets.

**Test.** `TestSSHAliasSharesNoConnectionAfterALogin` in `test/commands`.
