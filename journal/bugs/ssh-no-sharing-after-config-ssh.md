# After `config-ssh`, `ovgate ssh` shared no connection

**Found by** the independent test of the clients.

**Symptom.** Three commands opened three connections, and `-O check` failed with "No ControlPath specified".

**Cause.** `ovgate ssh` asked `ssh -G` for the path, and got the first block's `none`.

**Fix.** If the blocks apply to the VM, the user's first `ControlPath` for it is passed to `ssh -G` as the last `-o`. So ssh expands its tokens, and a path or `none` on the command line still wins. A `Match` criterion other than the host counts as true, which affects only the socket's directory, or whether there is one.

**Test.** `sshconfig.TestControlPathOfTheUserOutranksTheBlocks`, `commands.TestSSHCommandsShareOnlyASessionWithTheirSettings`.
