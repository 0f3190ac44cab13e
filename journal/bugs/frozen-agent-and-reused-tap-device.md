# A frozen agent gave a destroyed VM's bytes to the next VM

**Found by** the independent test of hosts.

**Symptom.** While the agent was stopped for 1 s, a QEMU process exited and another tenant's opened its persistent TAP device. The agent then wrote the first VM's payload to it.

**Cause.** One goroutine handled the exit, while another delivered the socket's backlog.

**Fix.** Each batch, in both directions, first checks that the process is alive and still has a TAP file under the known descriptor number. That takes a `statx` and a `poll`. Reading the device's name takes the kernel's RTNL lock, so a batch does that only if the periodic comparison is over 500 ms old, as after a freeze. Frames that are queued when a persistent device is disconnected are dropped. The first version dropped them for every device, and the independent test of the fix lost a guest's last bytes before its power-off.

**What remains.** The check and the write are two system calls. An agent that is frozen exactly between them, for as long as the device takes to change hands, writes one batch to it. Holding QEMU's descriptor would close that gap, but a frozen agent would then keep the next VM from starting. A process that replaces the device with another under the same descriptor number is noticed only at the next comparison.

**Cost.** Two system calls for each device and batch of a QEMU or libvirt guest. With a persistent device, frames that the agent reads after QEMU's exit are lost.

**Test.** The last step of `TestReusedDevice` in `test/qemu`, which is a race without the fix, and `TestDetachedDevicePassesNoFrame` in `internal/host/datapath/tap`.
