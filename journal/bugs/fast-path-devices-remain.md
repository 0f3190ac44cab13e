# The fast path's veth devices remain after a crash and a start without the setting

**Found by** reading, when the fast path was built.

**Cause.** Only an agent with `fast-path-device` looked for the devices of its predecessor.

**Fix.** Every agent does, at the cost of one list of the devices at its start.

**Test.** `TestAgentWithoutFastPathDeletesTheDevicesOfACrash`.
