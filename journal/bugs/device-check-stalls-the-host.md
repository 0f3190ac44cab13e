# One guest's device check stalled every session of its host

**Found by** the independent test of the core, on a machine where other tests created and deleted network devices. 0.2.0 has it too.

**Symptom.** A session to a QEMU guest had gaps of up to 3.9 s without a fault, and `session list` said `host_silent`. A direct connection over the bridge had none above 0.07 s.

**Cause.** A follower compares the names of its process's TAP devices every 250 ms, which takes the kernel's RTNL lock. Once that comparison is 500 ms old, each batch needs its own, so that [a frozen agent writes nothing to another VM](../tap-devices.md). A busy lock makes it old too. The tunnel's goroutine then waited for the lock, and that goroutine receives the packets of all VMs and the control messages.

**Fix, in part.** `Device.Write` now makes only the check that does not block. If a comparison is due, it copies the batch to a backlog of the device, of at most 4 MiB. A goroutine takes the backlog, makes the same comparison as before, and then writes or drops it. So each packet still has a check that began after its arrival. `Close` discards the backlog and does not wait. The opening of a VM's fast path made the same check under two mutexes that the tunnel's goroutine needs, and now makes it before them.

| Option | Result, by reasoning unless it was chosen |
| --- | --- |
| Compare no names for transient devices | Weaker. An orchestrator can pass a descriptor to the next VM while the process gets another device under the same number. |
| Count the age from the end of a comparison, or from the agent's last freeze | Weaker. The kernel looks up the descriptor before it waits for the lock, so the result can be as old as that wait. |
| Drop the batch while the comparison is old | As strict. But a guest gets nothing while each wait exceeds 500 ms, and it backs off without its ACKs, which can double the stall. |
| Compare the file with a duplicate, by `kcmp` | It needs no lock, but the duplicate keeps a transient device alive after its VM. |
| A backlog for each device (chosen) | As strict, and loses nothing below its bound. It costs one uncontended mutex for each batch. |

**What remains.** The packets of each guest whose comparison is old still wait for the lock, and a busy lock makes that true of all QEMU and libvirt guests of the host. So the measured gaps remain for them. The host stays heard, and its VMs of the API are served. A cure needs a proof without that lock that a descriptor still has the same device.

**Tests.** `backlog_test.go` and `TestKnownBugGuestReceivesNothingDuringASlowCheck` in `internal/host/datapath/tap`, and `TestCheckThatMayNotBlockComparesNoNames` in `internal/host/hypervisor/qemu`. They inject the delay, because the lock is shared by the whole machine. The stall was not measured again under real contention.

In a build whose comparison blocked for 3.8 s, three times, the host was `host_silent` each time with the check on the tunnel's goroutine. With the backlog its sessions were `guest_unresponsive`. In both builds an interactive and a bulk session continued within about 0.2 s of the check's end. `TestGuest`, `TestReusedDevice`, `TestFastPath` and `TestFailoverThroughQEMUMigrations` passed once in a build that sent every batch through the backlog.
