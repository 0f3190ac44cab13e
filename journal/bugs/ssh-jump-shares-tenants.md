# `ssh -J VM.ovgate HOST` with ControlMaster ran in another tenant

**Found by** the independent test of the ssh and stream fixes.

**Symptom.** With a `ControlPath` for all hosts, and the same address behind VMs of two tenants, the second tenant's command ran in the first tenant's machine, with status 0.

**Cause.** The [guard](../ssh-master-guard.md) asked only the nearest ssh among its ancestors, which is the jump. The outer ssh starts the master.

**Fix.** `connect` applies the rule to every ssh among its ancestors that has a `ProxyJump` or a `ProxyCommand`. Two kinds of ancestor only look like such a client. One that runs its `LocalCommand` has its socket already, and is skipped. The guard's own `ssh -G` may run a `Match exec` that reaches a VM, and ends the search, which would otherwise recurse.

**Rejected.** Following only a jump with `-W` misses `ProxyCommand ssh VM.ovgate nc %h %p`.

**Cost.** One more `ssh -G` for each ancestor, and no sharing for hosts behind a VM.

**Left.** A `ProxyCommand` with an `ovgate ssh` that uses an open master runs no `connect`, so nothing checks the outer ssh.

**Test.** `commands.TestSSHSharesNoConnectionThatRunsThroughAVM`.
