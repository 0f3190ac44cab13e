# An agent with the documented capabilities of 4926c63 attached no guest

**Found by** the comparison of the host agent with the documentation of 4926c63.

**Symptom.** With only `CAP_NET_ADMIN` and `CAP_NET_RAW`, or a copy of the old unit, an upgraded agent followed no QEMU process.

**Cause.** The [proof that a process holds its device](reused-tap-device.md) reads `/proc/PID/fdinfo`.

**Fix.** The record now has each device's index and count of openings, from the time of the command or of libvirt's description. If the kernel refuses the descriptors, the device is the guest's while both are unchanged, it has a carrier, and the process lives.

**Not changed.** A `--pid` that is seen not to hold the device stays refused. 4926c63 documents it as the QEMU process, which "keeps its TAP device".

**Cost.** Only without those capabilities: one netlink request for each batch on a persistent device. The first start after the upgrade believes the name or index in an old file, as every start of 4926c63 did. An unplug is not noticed while an orchestrator keeps the device open.

**Test.** `TestReusedDeviceWithOnlyNetworkCapabilities` in `test/qemu`.
