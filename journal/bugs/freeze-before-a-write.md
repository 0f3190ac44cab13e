# An agent that was frozen before a write could give a batch to the next VM

**Found by** the review of the [first fix](frozen-agent-and-reused-tap-device.md).

**Symptom.** While strace held the agent at the entry of its write, the guest's QEMU exited and another opened the persistent TAP device, whose filters still led there.

**Cause.** The check of the device and the write are two system calls.

**Fix.** Before the check, a write duplicates QEMU's descriptor of each persistent device with `pidfd_getfd`, and closes it afterwards. Meanwhile the kernel refuses to open the device for another process. A transient device needs nothing, since its successor has another index. The first fix had rejected holding the descriptor all the time, which would block the next VM during any freeze.

**What remains.** A multi-queue device accepts further processes, an orchestrator may pass on a descriptor that it keeps, and a security policy may refuse `pidfd_getfd`.

**Why it stays.** For a kept descriptor, no check in the agent suffices, because the queue belongs to the descriptor. In an experiment, a frame was written while the first process lived, and the next holder read it after that process's exit. Only the orchestrator can empty that queue in time. In the other two cases the kernel would have to test the process during the write. No `tc` classifier can name a device's holder, and the state that ends with a carrier ends up to 1 s late, or never for a quick reopening.

**Cost.** Two system calls for each batch toward a persistent device. The next VM on that device fails to start while the agent is frozen within a write.

**Test.** `TestDeviceIsNotReusedDuringAWrite` in `test/qemu`.

**Later.** The rule in [tap-devices.md](../tap-devices.md) replaced this entry's remaining case and its reproduction.
