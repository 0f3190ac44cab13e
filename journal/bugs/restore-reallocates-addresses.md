# A restore allocated a running VM's VNI and address again

**Found by** a lead of the independent test of the store.

**Symptom.** After a restore, another tenant's new overlay got the VNI of a running VM that the backup lacked, and a new VM its address. The running VMs could not be registered again.

**Cause.** Allocation knew only the store, and a host's report of an unknown VM had neither value.

**Fix.** A report carries both. For an unknown VM, also a paused one, the store keeps them under the VM's key, until its import, its deletion, or 24 h without a report. No allocation takes them, and an import with that ID gets that address. An operator may still name them. Allocations wait for 4 s after a control node has listed a store that may have rolled back.

**Rejected.** Random VNIs, or allocating downwards after a restore: neither protects a small overlay, or a second restore.

**Cost.** That wait also follows each restart of a single member, or of a node with an external etcd. A host can withhold up to 4,096 addresses from allocation.

**Hosts that do not report.** An older agent reports neither value, and a host that is cut off reports late. The lost allocations took the next free values, so a restored store now skips a quarter to three quarters of the free ones (of at most 1,024 addresses). The fraction follows from the restore's time, so two restores of one backup differ. Its VNIs are therefore large, and its addresses not consecutive. Refusing allocations until every host has reported was rejected: one dead host would stop them, and the backup lacks the hosts that joined later.

**Limits.** The skip is no guarantee for an address that was named, a nearly full overlay, or the addresses that an earlier restore allocated. No rule closes that: the store receives the same messages whether or not the silent host has such a VM, so it could only refuse every allocation while any host is down.

**Old disks.** A single member, or a node with an external etcd, cannot tell a restart from a rollback. It skips in the same way while a registered host has sent nothing since the listing, with a fraction from that time. Several members that all have old disks do not skip, and neither does a disk that lacks the host. `TestOldDiskAllocatesNothingThatAVMOfACutOffHostUses` shows it.

**Tests.** `TestRollbackAllocatesNothingThatARunningVMUses`, `TestRestoreAllocatesNothingThatAVMOfACutOffHostUses`, `TestRestoredStoreSkipsTheNextAllocationsAndCanFillAnOverlay`, `TestUnregisteredVMsAreBoundedAndExpire`.
