# The save of a suspended domain leaves its sessions hanging

**Found by** the independent test of the fix for [the leftover copy](leftover-source-ends-a-running-vm.md), which caused it. No release has it.

**Symptom.** After `virsh suspend` and then `virsh save` or `managedsave`, the sessions stay open, the VM is `unknown`, and a dial hangs. The agent stops the VM only after 5 minutes.

**Cause.** A migration does not change a suspended domain's status, so the agent takes libvirt's iteration event for the switchover. A save sends that event too, so its exit counted as that of a possible leftover.

**Fix.** An exit by a save or a snapshot has its own cause, which is never a leftover's.

**What remains.** By the code, `virsh dump --crash` of a suspended domain still waits, since its exit is reported like a crash of QEMU. libvirt's event tells the two apart, but that is not used: unlike a save, a dump with `--memory-only` needs no migration, so it may also end a leftover copy, and the stop would then end a VM that runs elsewhere.

**Test.** `TestSaveOfASuspendedDomainStopsItsVM`.
