# A brief shortage of descriptors disconnects a libvirt domain until its next event

**Found by** the independent test of the core, which toggled the agent's descriptor limit during a domain's events.

**Symptom.** The open session had no echo for the 45 s observed, and the agent's status said that the domain had no TAP device.

**Cause.** Every failed lookup of a device counted as a missing one, so the agent removed the filters and kept that description. The hook made the same mistake, and would have added no chain.

**Fix.** An error of a system call fails the description, which the agent repeats, and the hook.

**Test.** `TestShortageOfDescriptorsIsNoMissingDevice`.
