# A hot-plugged interface sends session bytes to the guest's router

**Found by** the review of the TAP devices' isolation ([tap-devices.md](../tap-devices.md)). It was a known issue.

**Symptom.** A guest with open sessions gets a new interface with its default route. Its segments for the ingress range reach the bridge and the router until the agent sees the device, and for as long as the agent is down.

**Cause.** Both defenses, the `tc` filters and the `netdev` chain, belong to one device, and libvirt calls no hook for a hot-plug.

**Fix.** Two prerouting chains, in the `bridge` and `ip` families, drop the ingress range from every device of the kind `tun`. They name no device, so they exist before it does. The hook, `attach` and `prepare` add them, and the agent checks them once a second.

| Option | Result |
| --- | --- |
| Drop the range from every port | Not built. It would cut off a guest of the API that reaches its port through a bridge, which `TestBridgedAPIPort` requires. |
| Only from TAP devices, and not for the API's MAC address | Chosen. Redirected guests see another MAC address. |
| A `netdev` chain with a wildcard name | Not built. It would cover Open vSwitch, but needs a far newer kernel than 5.10, and the devices' names. |

**Cost.** The kernel needs the `bridge` and `ip` families of nftables. A guest on a TAP device can no longer reach a port of the API through the routes of a host that follows QEMU or libvirt. The time for each bridged packet was not measured.

**What remains.** Open vSwitch uses neither hook, so a hot-plugged port there needs the manual's flow. `nft flush ruleset` removes these tables too.

**Test.** `TestHotPluggedInterfaceLeaksNothing`, for a bridged and a routed device. Both leak without the fix.
