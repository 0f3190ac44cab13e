# A killed `ovgate ssh` left its session open

**Found by** the independent test of the clients.

**Symptom.** After SIGKILL, the tunnel of `-N -L` still accepted connections. A reader of stdout got no EOF when the remote command closed it, and `~^Z` did not return to the shell.

**Cause.** `ovgate ssh` stayed as the parent of ssh, with copies of the standard streams.

**Fix.** On Unix it replaces itself with ssh. The proxy had a similar fault: it kept the pipe of `ssh -f ... 2>&1 | cat` open. With `-f`, it now closes a stderr that is a pipe or a socket once its session is open, as ssh does.

**Test.** `commands.TestSSHCommandLeavesNoProcessBetweenItsCallerAndSSH`, `commands.TestSSHInTheBackgroundClosesItsOutput`.
