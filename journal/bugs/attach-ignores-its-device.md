# Attach succeeded with a device that did not serve the VM

**Found by** the test that followed reports about similar systems.

**Symptom.** `Attach` succeeded and the VM was unreachable, in three cases: the call was repeated with a replugged device; the device lacked `IFF_NO_PI`; or an earlier `Attach` of a deleted ID, although refused, still read the device.

**Cause.** The agent never compared devices. `TUNGETIFF` sets `IFF_NOFILTER`, which has the bit of `IFF_NO_PI`, so that check always passed. Every refused attachment stayed connected for a placement.

**Fix.** A device is identified by its network namespace and name. A repeated call with another device replaces the port. A device of another VM is refused, unless that VM is deleted, which `Attach` asks the other nodes. A refused attachment of a deleted VM is released. A write of a null pointer tells the two frame formats apart, and sends nothing.

**What remains.** Without `CAP_NET_ADMIN` for a descriptor's namespace, the agent cannot identify it, and does not notice a second VM on it.

**Cost.** About ten system calls for each attachment and resume.

**Test.** `port_test.go` in `internal/host`.

**Follow-up.** The independent test of this fix moved a device after its `Attach`, and a second VM then got it. The check now uses the device's present name and namespace (`tap.TestRenamedDeviceHasItsNewIdentity`).
