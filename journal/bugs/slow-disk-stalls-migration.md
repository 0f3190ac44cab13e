# A slow disk stalled a libvirt migration

**Found by** the independent test of hosts.

**Symptom.** With 3 s for each `fsync` on the destination, sessions stalled for 5.4 s after the resume.

**Cause.** The agent synced the domain's record before it prepared the VM, under a lock for the whole host. libvirt does not wait for the agent.

**Fix.** A goroutine writes and removes the records of domains. Its callers wait for at most 100 ms from the time at which it became busy, so the order of events on a healthy disk is unchanged. The stall is 0.1 s. The commands for plain QEMU still wait, because the orchestrator waits for them.

**Cost.** An agent that is killed while its disk is slow restarts with an older record, as it did after a failed write.

**Test.** `TestSlowDiskDoesNotDelayDomains` in `internal/host/hypervisor/qemu`.
