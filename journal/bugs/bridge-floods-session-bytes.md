# A bridge flooded session bytes while a TAP device had no filters

**Found by** the test that followed reports about similar systems.

**Symptom.** A guest with an on-link route to the ingress range migrated to a host whose agent was down, or another program deleted its device's qdisc. The bridge's other ports received its sessions' payload.

**Cause.** No frame from the agent's MAC address ever crosses the bridge, so frames for it were unknown unicast.

**Fix.** The agent adds that address as a local FDB entry to the Linux bridge of each device that it connects, and with `--libvirt` to every bridge at its start. The entry outlasts the agent.

**What remains.** Open vSwitch, a VLAN that the bridge device itself is not in, and a bridge that no agent has seen need a provider's rule. A guest with only a default route sends these packets to its router.

**Cost.** One FDB entry for each bridge.

**Test.** `TestLibvirtRuns/arrival_without_an_agent` in `test/qemu`.
