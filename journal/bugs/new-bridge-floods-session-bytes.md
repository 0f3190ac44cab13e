# A bridge that no agent had seen flooded session bytes

**Found by** the independent test of the [first fix](bridge-floods-session-bytes.md).

**Symptom.** A domain arrived while the agent was down, on a bridge that was created after the agent's start. The other ports received its sessions' payload.

**Cause.** An FDB entry covers one existing bridge, and only the VLANs of the bridge device.

**Fix.** The agent also adds an nftables rule of the bridge family, which applies to every Linux bridge of the namespace and compares only the destination address. The FDB entries stay, for a kernel without that family and for `nft flush ruleset`. VLAN filtering is not tested, since the test machine's kernel lacks it.

**What remains.** Open vSwitch, and a host on which no agent has run since its boot. Only the guest's frames could protect those. In an experiment, a plain Linux bridge flooded a frame for the agent's address, and none for the two below. That is also why neither can be used: the frame's content cannot tell such a bridge on the host from one inside the guest, as before a container or a nested VM with the VM's address. A guest with only a default route sends to its router's address in any case.

| Address in the agent's ARP replies | Objection |
| --- | --- |
| A reserved multicast address, which switches do not forward | A bridge inside the guest does not forward it either, and some guests refuse multicast addresses in ARP. |
| The guest's own, for which a switch has learned the ingress port | A bridge inside the guest delivers those frames locally. |

**Cost.** One comparison for each frame that the host's bridges forward.

**Test.** `TestNewBridgeFloodsNoSessionFrame` in `test/qemu`. `hosts/new_bridge_floods_session_bytes.py` in `test/knownbugs` shows what remains.

**Later.** The rule in [tap-devices.md](../tap-devices.md) replaced this entry's remaining case and its reproduction.
