# An agent that was frozen before a write could give a batch to the next VM

**Found by** the review of the [first fix](bug-frozen-agent-and-reused-tap-device.md).

**Symptom.** While strace held the agent at the entry of its write, the guest's QEMU exited and another opened the persistent TAP device, whose filters still led there.

**Cause.** The check of the device and the write are two system calls.

**Fix.** Before the check, a write duplicates QEMU's descriptor of each persistent device with `pidfd_getfd`, and closes it afterwards. Meanwhile the kernel refuses to open the device for another process. A transient device needs nothing, since its successor has another index. The first fix had rejected holding the descriptor all the time, which would block the next VM during any freeze.

**What remains.** A multi-queue device accepts further processes, an orchestrator may pass on a descriptor that it keeps, and a security policy may refuse `pidfd_getfd`.

**Cost.** Two system calls for each batch toward a persistent device. The next VM on that device fails to start while the agent is frozen within a write.

**Test.** `TestDeviceIsNotReusedDuringAWrite` in `test/qemu`.
