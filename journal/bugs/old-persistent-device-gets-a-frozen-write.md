# A frozen write reaches the next VM of a persistent device from before the upgrade

**Found by** reading the rule that [a device belongs to one VM](../tap-devices.md). It is not fixed.

**Symptom.** A guest has kept a persistent device from 19bcf43. The agent is frozen between its check of that device and its write, QEMU exits, and the next VM opens the device. That VM gets the batch.

**Cause.** The agent's filter names the device's index, which outlasts the VM.

**Attempt.** In 0e8900b8 the agent duplicates QEMU's descriptor with `pidfd_getfd`, and clears the device's persistence. The device then ends with its VM, and the test's next VM got no frame in 90 s. The next commit reverts it, because the change deletes a device that belongs to the orchestrator, and nothing undoes it. In one run the agent was restarted without `accept-persistent-taps` and then with it again, and the device was gone after QEMU's exit. An operator who sets that option only after the upgrade, or rolls back, would lose each precreated device at its VM's next stop.

Holding a duplicate during each write was 19bcf43's repair. With it, a frozen agent keeps the next VM from starting.

**Test.** `qemu.TestKnownBugFrozenWriteReachesTheNextVMOfAnOldPersistentDevice`. It freezes the agent and makes the write itself, through the agent's descriptor.
