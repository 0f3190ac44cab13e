# A replugged interface or a deleted qdisc was not repaired

**Found by** the test that followed reports about similar systems.

**Symptom.** A QEMU guest stayed unreachable after its interface was replugged, after the qdisc of the agent's own device was deleted, or after one repair had failed for lack of descriptors. A repeated `attach` reported success.

**Cause.** The device's index was resolved once. The repair looked only at QEMU's device, and ran once for each notification. A repeated command compared only its arguments.

**Fix.** The [reconciliation of devices](reused-tap-device.md) connects a device of the attached name as soon as the process holds it. The repair covers both devices, and repeats every second until it succeeds. A repeated `attach` or `prepare` runs both, and fails if the process lacks the device.

**Cost.** None beyond that of the reconciliation.

**Test.** `TestReusedDevice` in `test/qemu` covers the replug, the qdisc and the repeated command. The repeat after a failure has no Go test.
