# A SIGKILL of the agent could crash libvirtd 9.0

**Found by** the [experiments with libvirt](../libvirt.md#the-agent-crashed-libvirtd).

**Symptom.** libvirtd crashed after about one in 1,000 disconnections during a subscription.

**Cause.** It frees a client's subscriptions on two threads if the socket closes during a call.

**Fix.** While the agent subscribes, a `sleep 2` holds the socket too. After a SIGKILL, the socket closes without a call in progress, which had caused no crash in 13,770 connections. The crash itself was not reproduced again.

**What remains.** A signal that also ends the child. Only a process outside the agent's cgroup could hold the socket then.

**Cost.** One short process for each connection to libvirt.

**Tests.** `TestSocketOutlastsAKill` in `internal/host/hypervisor/libvirt`, with a mock daemon. `TestKnownBugGroupKill` shows the early close that remains.
