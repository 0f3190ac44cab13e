# An aborted migration resumed its VM seconds late while other network devices were deleted

**Found by** repeats of `TestRestartedAgentsKeepPromises` and `TestPartitionsKeepPromises` on a machine on which other tests created and deleted network namespaces. 6 of 10 runs failed, with longest stalls of 2.1 to 6.9 s after a resume in which the guest did not run. The recorder's timers were mostly on time, and the stalls of two independent clusters once ended within 10 ms of each other.

**Cause.** The kernel stacks of the agents' blocked threads had waits of up to 4.2 s in `__tun_chr_ioctl`, which takes the RTNL lock. A build that dumped its goroutines at each resume that was 0.7 s late gave five dumps, and each had `Abort` in `tap.Configure`. [`PrepareDevice`](../device-setup.md) had freed `Resume` from that lock, but only a destination could call it. So `Abort` configured the source's device again inside the pause. Whether this also caused the [failure in CI](check-resumes-a-vm-late.md) is unknown.

| Option | Result |
| --- | --- |
| `Pause` keeps a duplicate of the descriptor for `Abort` | Not built. A hypervisor that opens or creates the device again after `Pause` would get EBUSY. |
| `Pause` keeps only the device's description | Not built. Without a descriptor, only an ioctl can show that `Abort` brings the same device. |
| The source may call `PrepareDevice` too | Chosen. A hypervisor that does not call it notices no change. |

**Fix.** `PrepareDevice` accepts any VM that is running, paused or prepared on the host. The agent closes its duplicate when it connects the VM, or when the VM has left. The simulator calls it on the source before `Offer`, so that the calls at which the check freezes an agent keep their order.

**What remains.** An agent that has restarted since `PrepareDevice` waits for the lock in `Resume` and `Abort`. So does one whose hypervisor gives devices by name, or does not call `PrepareDevice`.

**Tests.** `host.TestAbortWithAPreparedDeviceNeedsNoIoctl` aborts on a thread on which every ioctl fails. `TestDetachClosesTheSourcesPreparedDevice` and `TestDeleteClosesTheSourcesPreparedDevice` cover the duplicate, and `hypervisor.TestDeviceIsPreparedBeforeThePause` both calls of the simulator.

Afterwards both checks and `TestInterruptedMigrationsKeepPromises` passed 3 of 3 runs. A sampler that covered the last two saw no wait of over 0.7 s for the lock in its first three minutes, so these runs show only that the change broke nothing.
