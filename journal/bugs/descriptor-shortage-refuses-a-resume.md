# An agent that is short of descriptors refuses a valid `Resume` as `invalid_argument`

**Found by** the independent test of the core.

**Symptom.** With 1 to 3 free descriptors, the destination's agent answers `Resume` with a final refusal, so the hypervisor gives up the migration. Two of the three messages name a wrong cause.

**Cause.** Every error from opening a port counted as an invalid argument. A descriptor that the kernel could not deliver counted as never sent, and a failed `TUNGETDEVNETNS` as a missing capability.

**Fix.** `tap.WrapInvalid` leaves `EMFILE`, `ENFILE`, `ENOMEM` and `ENOBUFS` unmarked, so they become `unavailable`, also in the commands for QEMU. The other two cases keep their cause. `tap.IsMissing` had the same mistake: it took a failed listing for a missing device.

**Test.** `TestDescriptorShortageIsNoRefusal`.
