# `ssh-copy-id -s` failed with `invalid_config`

**Found by** the independent test of the clients. It works in 0.2.0.

**Cause.** The tool starts `ssh -M`, and the proxy refuses a master connection at a socket that a command for another tenant could use. Its user cannot follow the advice to run `ovgate ssh`.

**Fix.** The proxy accepts the path `.ssh/ssh-copy-id.XXXXXXXXXX/master-conn`. The tool creates that directory with `mktemp` for one run and one destination, and removes it at its exit, so no other command names the socket.

A general rule, such as any new private directory, was rejected: a script can keep such a directory for several tenants, and the proxy cannot see that.

**Test.** `commands.TestSSHStartsAMasterOnlyAtTheSocketOfOneCopyID` runs the tool's ssh commands. The tool itself was run by a script, once with the fix and once without.
