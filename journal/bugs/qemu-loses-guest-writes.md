# QEMU corrupted the test guest's memory in a live migration

**Found by** a failure of `qemu.TestLibvirt` in CI on unchanged code. The guest's sessions were silent, libvirt said `running`, and no node logged anything.

**Cause.** With TCG, QEMU 7.2 clears its dirty bitmap without resetting the TLB if the memory size is a multiple of 256 KiB. A further copy pass then loses the guest's writes. ovgate is not involved: a comparison of both QEMU processes' memory differed in 15 of 20 migrations at a downtime limit of 1 ms, and in 0 of 19 with 163,848 KiB. The failed run had no console log, so its cause is inferred from its symptom and timing.

**Fix.** Every test guest has a memory size that is no multiple of 256 KiB. libvirt rounds its `memory` element, so the domains pass the size on QEMU's command line. They also log their serial console, which a failed test prints.

**Test.** With the downtime limit of 1 ms, the step failed in 6 of 6 runs before the change, and in 0 of 49 migrations after it. The suite keeps QEMU's default limit.
