# A test gave QEMU a TAP device that was still open

**Found by** a failure of `qemu.TestReusedDeviceWithOnlyNetworkCapabilities` in a full test run. `netdev_add` failed with "Device or resource busy".

**Probable cause.** The test had just closed its own descriptor of that device. Parallel tests start processes all the time, and each has a copy of every descriptor between its fork and its exec. The holder was not captured.

**Fix.** The test waits until the device is missing or has no carrier, which shows that nobody holds it. A holder that stays, such as an agent, still fails the test.

**Test.** The same test.
