# A killed `ovgate ssh` left its session open

**Found by** the independent test of the clients.

**Symptom.** After SIGKILL, the tunnel of `-N -L` still accepted connections. A reader of stdout got no EOF when the remote command closed it, and `~^Z` did not return to the shell.

**Cause.** `ovgate ssh` stayed as the parent of ssh, with copies of the standard streams.

**Fix.** On Unix it replaces itself with ssh.

**Test.** `commands.TestSSHCommandLeavesNoProcessBetweenItsCallerAndSSH`.
