# An included block missed the aliases of `ssh -F FILE`

**Found by** the independent test of the alias fix. 4926c63 did not have it.

**Symptom.** FILE included the block and then defined an alias of `web.ovgate`. The alias got no `ProxyCommand`.

**Cause.** The alias check runs a second ssh, and `Match exec` has no token for the first one's `-F`.

**Fix.** The check reads its caller's command line from `/proc`. Existing blocks need no change. If the second ssh does not reach the block, it reads the block's own file, as before.

**Left.** macOS needs `kern.procargs2`, which could not be tested. `Match final` would [change other hosts' settings](ssh-block-changes-other-hosts.md).

**Test.** `cli.TestIncludedBlockFindsTheAliasesOfTheSelectedFile`.
