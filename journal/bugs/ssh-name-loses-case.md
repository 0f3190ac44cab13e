# With a control node of 19bcf43, `ssh DB.ovgate` reached the VM `db`

**Found by** the review of the documented limits.

**Symptom.** It needs a tenant to which fc94469 has left both names.

**Cause.** ssh converts `%h` to lower case. Later brokers refuse such a name if the request says so, and that one ignores the field.

**Fix.** The proxy takes the spelling from the ssh client's command line, or from the alias's `HostName`. Every broker prefers the VM with exactly that name.

**Rejected.** Requiring a confirmation in the answer would refuse every ssh through a broker of 0.2.0, which makes the check and confirms nothing.

**What remains.** The proxy finds no spelling under libssh or on Windows.

**Test.** `commands.TestSSHProxyRequestsTheNameAsItIsSpelled` checks the requested name. It does not run a node of 19bcf43.
