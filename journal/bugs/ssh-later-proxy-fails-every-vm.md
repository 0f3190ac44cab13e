# A proxy below the blocks of `config-ssh` failed ssh to every VM

**Found by** the review of the documented limits.

**Symptom.** After `Host i-*` with a `ProxyCommand` was appended, `ssh web.ovgate` failed with `invalid_config`.

**Cause.** The proxy gets only the `HostName`, which an alias shares with its VM, so it checked all names.

**Fix.** It lists the names that lead to its `HostName`, which are that name and its aliases, and checks only those.

**What remains.** A `Match exec` section without a `host` or `originalhost` may apply to any name, and still fails every VM.

**Test.** `sshconfig.TestProxyThatIsAddedBelowTheBlocksIsNoticed`, `commands.TestSSHRefusesToOverrideAProxyThatWasAddedLater`.
