# A resume takes no RTNL lock

**Problem.** `Resume` took up to 165 ms while other network devices were deleted. Each TAP ioctl takes the RTNL lock. `Open` made six, and the check for a device's user made two for each VM of the host, twice.

| Option | Result |
| --- | --- |
| Cache each device's name and namespace | A rename makes the cache wrong, and two VMs could share a device. |
| Compare open files with `kcmp` | Chosen. A device with one queue has one open file. Names and devices with several queues keep the ioctls. |
| Pass the device to `Prepare` | A hypervisor may not have it yet. |
| `PrepareDevice`, at any time before `Resume` | Chosen. A QEMU follower configures its own device when it creates it. |

**Measured** in one process with 10 further VMs on each host, while namespaces with devices were deleted. The two kinds of resume alternated, about 190 of each in a run, on four busy cores.

| Longest call in three runs | ms |
| --- | --- |
| `Resume` with `kcmp` alone | 18.2, 14.8, 9.1 |
| `Resume` after `PrepareDevice` | 6.1, 3.7, 3.3 |
| `Pause` | 4.3, 3.5, 3.8 |

No trace of the lock was taken. A test shows that a prepared resume succeeds on a thread on which every ioctl fails.

`Abort` still took the lock, until [the source could call `PrepareDevice` too](bugs/abort-waits-for-a-kernel-lock.md).

**What remains.** A device given by name waits in `Resume`, and in `Pause`, which closes its last descriptor. A QEMU follower whose last check of its devices is older than 500 ms reads `fdinfo`, which also takes the lock, and [its guest's packets wait for that](bugs/device-check-stalls-the-host.md). A prepared descriptor whose device is deleted, and which is then attached to another, is not configured again.
