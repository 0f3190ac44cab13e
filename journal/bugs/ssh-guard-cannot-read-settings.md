# ssh reaches the previous tenant's VM if the proxy cannot read its settings

**Found by** the independent test of the clients. 0.2.0 has both cases of the wrong tenant, and not the recursion.

**Symptom.** With `ControlMaster auto`, a command ran in the previous tenant's VM if ssh read its configuration from `-F /dev/stdin`, or if `connect --ssh-host` ran in its own PID namespace. A `Match exec` that ran `connect --ssh-host` recursed without end.

**Cause.** The proxy finds ssh among its ancestors, and repeats its evaluation with `ssh -G`. That query read an empty stdin as the configuration. In a PID namespace there is no such ancestor, which the proxy took for a library without master connections. And it took its own query for a client.

**Fix.** The proxy fails if `-F` names no regular file, unless `-S none` settles the question. It fails if it finds no ssh and its stdin is a pipe or socket of the namespace's topmost process, since the client is then outside. A query is no client, and a `connect` whose stdin is the null device is no proxy.

To refuse whenever no ssh is found would end the use of paramiko and libssh, which run the same `ProxyCommand`. The client's identification string would tell them apart, but needs a read ahead of the relay. That was not built.

**Cost.** Both uses fail also if the user shares no connections. docs/cli.md has the options that they need.

The independent test of this fix reached the wrong tenant with a proxy of another user, and below a script in a PID namespace that keeps the outer `/proc`. In both, the search for ssh ended at an executable that it could not read. The proxy now also follows the names and parent IDs in `/proc`, which everyone can read, and fails if they lead to an ssh through a process that it cannot read. A first version lacked that condition, and refused an `ssh` that is a link to another name.

That test also found an unprivileged proxy below a container's first process, whose stdin it cannot read. Outside the initial PID namespace, the proxy now fails if its stdin comes from an ancestor that it cannot read. A library inside the container has made the pipe itself and can be read, so it still works, unless it runs the proxy as another user. A link named `ssh` to `ssh.openssh` or the like, which the proxy had ignored, is now checked like ssh itself.

The query also failed for a relative `-F` if the `ProxyCommand` had changed the directory. On Linux it now runs in the client's directory for such a path. It does not for other paths, because a user may be unable to enter the directory that ssh has inherited.

The independent test of these two changes found a regression in each. A library's process that has called `setuid` is unreadable too, and is refused. To count only an ancestor of another user ended that, but the next test then reached the wrong tenant below dropped capabilities, a user namespace or an entrypoint that calls `setuid`. So the refusal stays. And the query ran with `PWD=/proc/PID/cwd`, which a `Match exec` can read, so the guard missed a `ControlPath`. It now changes the directory only if that differs, and to its real path.

**What remains.** From reading: `Include /dev/stdin`, a file that changes between the two evaluations, and a wrapper that copies the stream into another pipe inside the namespace.

**Test.** `TestSSHProxyRefusesSettingsThatItCannotRead`.
