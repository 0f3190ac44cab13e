# The bridge's FDB entry hid a port of the host API

**Found by** the independent test of the fix in [bridge-floods-session-bytes.md](bridge-floods-session-bytes.md), which caused it.

**Symptom.** With `--libvirt`, a VM was unreachable if the host API attached it by a TAP device that a Linux bridge joins to the guest.

**Cause.** One MAC address had two uses. A bridge must drop the frames for it that a redirected guest sends while it has no filters, and must forward those for an API port. The local FDB entry dropped both.

**Fix.** Redirected devices have their own address, 02:6f:76:67:01:01, and the entry is for that one. API ports keep theirs, and bridges learn it as before.

**Rejected.** Pointing the entry at the API port. That misses a port that joins its bridge after `Attach`, and every further bridge between the port and the guest.

**Cost.** A QEMU or libvirt guest sees a new MAC address for the gateways after the upgrade. Its old neighbor entries still work, since a redirected device accepts any destination, but the bridge does not drop their frames.

**Test.** `TestBridgedAPIPort` in `test/qemu`.
