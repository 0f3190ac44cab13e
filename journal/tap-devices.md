# A TAP device belongs to one VM, and is safe without the agent

## Problem

Five faults had one cause: isolation depended on the agent acting in time.

- A device without its `tc` filters flooded session bytes to Open vSwitch, or to a bridge that no agent had seen since the boot.
- Without filters, a guest with only a default route sent them to its router.
- An agent that was frozen before a write gave that batch to a persistent device's next VM.
- A guest's last bytes were discarded if another process had opened its persistent device before the agent read them.
- An agent without `CAP_NET_ADMIN` could not notice that two VMs of the API had one descriptor.

Each earlier repair had narrowed one of these: a second MAC address, an FDB entry on every bridge, a bridge rule, a duplicate of QEMU's descriptor during each write, and a count of the device's openings.

## Decision

1. Persistent devices are refused. A transient one ends with its VM, and its index is not reused, so the kernel itself drops a late write. Every frame in the agent's queue is then its own guest's, and reads need no check.
2. Each device has an nftables `netdev` ingress chain that drops the ingress range. The kernel runs it after the `tc` filters and before the `rx_handler` of a bridge or switch. It matches the IP destination, so it also covers the default route.
3. The API refuses a descriptor whose device it cannot identify.

The five earlier repairs are deleted, except for the second MAC address (see below).

## Options

| Question | Option | Result |
| --- | --- | --- |
| Precreated devices | Refuse them always | Excludes the orchestrators that can only precreate them. A setting states the condition instead. |
| Guests attached before the upgrade | Refuse their devices too | Ends their sessions. |
| | Recognize their files by `opening_count` | The files of older releases lack it, and a replug rewrites it. |
| | A flag in the file of each process that was attached under the refusal | Chosen. Removing the setting then ends no session either. |
| The hook's ranges | Fixed in the script, as in the prototype | Wrong for any other range. |
| | In the domain's offer | Needs no configuration, and would include the addresses of a former range. But the offers of the last release lack them, and a domain that migrates without its offer would have no chain. |
| | A file that the agent writes | The hook would need `data-dir`, which may also be empty. |
| | The agent's configuration file | Chosen. The hook cannot see flags, and lacks the addresses that gateways keep from a former range, so it now reads the agent's file as well. |
| The hook's code | `sed` and `nft` | A second implementation of the chain, and a dependency. The script now only runs `ovgated`. |
| The hook in the package | A conffile | It would outlast a removal or a rollback, and then fail every start of a domain. |
| The chain's name | The device's name | On Linux 6.1 a chain ends with its device, and on 7.3 it stays. The name includes the index, so an existing chain is never taken for a new device's, and each addition removes the chains of deleted devices. |
| A flushed ruleset | Repair at the agent's start | The deleted FDB entry had survived a flush, so this would have been a regression. The agent reads each chain once a second. |

The hook refuses a migration to a persistent device, because the alternative is a migration that succeeds and whose sessions wait until the host timeout. It ignores `reconnect`, at which a failure would end a running domain.

The first hook treated all domains alike. A typo in `host.yaml` or a missing `ovgated` then failed every start and arrival on the machine. And it added chains wherever the package was installed, which cuts off a guest that reaches a port of the API through a bridge.

| Option | Result |
| --- | --- |
| Never fail | An attached guest could arrive without its chain while the agent is down, and an invalid file also keeps the agent down. |
| Touch only domains with an offer | Leaves every other domain alone, but a domain that migrates without its offer has no chain. |
| Chains for domains with an offer, and for all under `libvirt: true`; a failure only with an offer | Chosen. The script makes the second decision, since `ovgated` may be what is missing. |

## Measurements

Three frames for the ingress range were written to a TAP device, and counted on another port of the switch. Open vSwitch was Debian's 3.1.0, on Linux 6.1 in a QEMU guest, because the test machine's kernel lacks the module.

| Datapath | No chain | Chain | Chain, other destination | OpenFlow drop rule |
| --- | --- | --- | --- | --- |
| Kernel | 3 | 0 | 3 | not run |
| `netdev` (user space) | 3 | 3 | 3 | 0 |

The first run counted 0 frames in every case of the kernel datapath, including the control. The second waited for the daemon's start.

A QEMU guest and a libvirt domain on persistent devices kept their sessions through an upgrade from 19bcf43, a restart, a rollback and another upgrade.

## Wrong guess

"The chain runs before any switch" is false for a switch that reads the device through a packet socket, as Open vSwitch's `netdev` datapath does. Packet sockets get their copy before `tc` ingress, so a real guest's session reached another port even with its filters and a running agent. Only XDP precedes them. The manual gives the flow that drops these packets.

## The agent's record

The configuration file alone left a domain without a chain if the file was invalid or the agent had `--libvirt` as a flag, and left out the addresses of a former range. An agent that follows libvirt now records what it redirects in `libvirt-ranges.json`. The hook adds those prefixes, and covers every domain while that file exists, also if it then fails for the configuration.

| Option | Result |
| --- | --- |
| Fail every arrival while `host.yaml` is invalid | A typo stops the evacuation of unrelated domains, and former ranges are still missing. |
| Record every range forever | A former range that is given to a real network would stay unreachable for the domains that no agent follows. The record shrinks once the agent knows every gateway. |
| A fixed path under `/run` | It needs no `data-dir`, but a reboot removes it, and an invalid file then keeps the agent from writing it again. |

The record is only as recent as that host's agent, and is missing if the agent has never run or the hook cannot find its `data-dir`. The offer turned out to need no new field: it already has the gateways' registrations and recent verdicts, also from 19bcf43, and is written again whenever they change. So the hook adds each of their addresses that no other prefix contains.

| Option | Result |
| --- | --- |
| Refuse an arrival without a record | It would stop the evacuation to a host whose agent is not yet installed, and miss the outdated record. |
| The offer's addresses (chosen) | With 250 of them the kernel's replies overflowed the netlink socket, and 120 fitted. The agent's own chain had the same fault for a large fleet with a former range, so rules are now added 32 at a time. |

The offer does not name the address of a moved session whose first gateway ended over 10 minutes ago. That matters only if the address is of a former range.

Deleting the second MAC address was a mistake. The bridges of a 19bcf43 host drop only the frames for 02:6f:76:67:01:01, so a guest that had learned the other address on an upgraded host was flooded there, which it was not between two hosts of 19bcf43. Redirected guests see that address again. A guest with only a default route still sends to its router on such a host, as it does in 19bcf43 alone.

A hot-plugged interface is still open. A rule in the `bridge` family would cover it without naming a device, but only on Linux bridges, and it would have to tell a domain's TAP device from a bridged port of the API and from that port's guests. It was not built.

## What remains

- A descriptor that the orchestrator passes to the next VM still delivers a frozen write, also on a transient device. The agent now [empties its queue](bugs/passed-descriptor-keeps-frames.md), but the next VM may read first.
- libvirt has no hook for a hot-plugged interface, which has no chain until the agent sees it.
- A guest that keeps its persistent device through the upgrade has lost the repairs for a reuse of that device. The check of QEMU's descriptors before each write remains. [Making that device transient](bugs/old-persistent-device-gets-a-frozen-write.md) was tried and reverted.
- A flush of the ruleset while the agent is down uncovers a guest that has arrived since. [`tc` filters in the hook](bugs/flush-uncovers-an-arrived-domain.md), which a flush leaves, were tried and reverted.
- The hook takes its addresses from `host.yaml`, the agent's record and the domain's offer. For an address that all three lack, the host has no source while its agent is down, and a default route's packets for it look like any others. Those of an on-link route [are dropped by their MAC address](bugs/former-range-floods-without-an-offer.md).
