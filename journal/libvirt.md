# Following stock libvirt domains

## Problem

On fc94469 with libvirt 9.0, `virsh migrate --live` hung every session for 5 minutes and then lost it. `offer` and `prepare` cannot be used: libvirt starts the destination and migrates in one call, runs no hook on the source beforehand, and holds the only monitor. A stopped domain stayed `running`, and a dial failed after 35 s.

Options without a result were only reasoned about. The results are from `qemu.TestLibvirt` and variations of it, with libvirt 9.0 and QEMU 7.2 under software emulation, on a busy shared machine.

## How the destination gets the right to the VM

| Option | Verdict |
| --- | --- |
| A wrapper around `virsh`, or a hook that calls the source | Orchestrators call libvirt's API, and a hook needs credentials for other hypervisors |
| The destination asks the directory or the source by UUID | Any host could ask for any VM. It also fails when that node is down. |
| A secret in the live metadata, which the source exchanges for a grant | No new kind of grant, but a migration from a host whose agent is down loses its sessions |
| A grant to a one-time key, in the live metadata with that key | Chosen. With the completed grant left out, the step without an agent on the source hangs. |

The destination appends its name and the key's signature to the signed payload. That decodes as an ordinary grant, so only `VerifyGrant` changed, and not the ownership rule. The destination also sends it to the source, which signs an ordinary grant and announces the pause as for QEMU.

The incomplete grant is never announced. Grants of one epoch replace each other, so its repeats would displace the completed one.

**The order of a renewal matters.** Voiding the old grant at a cancellation would break an immediate retry, which still carries it. libvirt refuses to change metadata during a migration, so a successful write proves that none uses the old offer. The agent writes first and voids afterwards. That also replaces the detection of a cancellation, which has no lifecycle event on a running source.

An offer can be months old, so it has no connections. The source sends them once a second during the copy. Without that, a gateway that died in the blackout left an idle connection open in the guest.

## A suspended domain

A destination that waits for the guest to run would leave the source as the owner for as long as the domain is suspended. The source would never be safe to reboot, and the destination could not report a stop. So the destination takes over once libvirt says "paused by the user". The gateways' packets wait in the TAP device's queue.

| Stall after `virsh resume`, 30 s after the migration (one run each) | |
| --- | --- |
| One interface | 176 ms |
| The VM's address on the second interface | 512 ms |
| The same, with the MAC address in the offer | 114 ms |

The cost is that a new session to a suspended VM fails after 5 s instead of waiting.

## Stops and starts

| Option | Verdict |
| --- | --- |
| A location state `stopped` under the same ID | Gateways of fc94469 refuse the state, and an ID must name one run |
| A flag on the deletion | A control node of fc94469 ignores it, and deletes the name |
| A deletion toward the gateways, and a procedure of its own toward the directory | Chosen. Sessions are reset without the control plane, also by old gateways. |

A run's ID is a hash of the UUID and the host's random run ID. A random ID from the directory would differ after a restore of the store, and reset the sessions. An ID chosen by the host could be that of a VM which the store has lost.

A stop is final, and the exit of QEMU looks the same after a migration to a host whose agent is down. So the agent needs libvirt's reason, and without one it waits for the host timeout.

## Filters

| Variant | `virsh domiftune --outbound` |
| --- | --- |
| `clsact`, as for QEMU | Fails: libvirt cannot add its `ingress` qdisc |
| `ingress`, repaired at the netlink notification | Fails in the same way: the agent adds its qdisc between libvirt's two `tc` commands |
| `ingress`, repaired after one query of the domain, which waits for libvirt's lock | Works. The shell stalls for 10 to 203 ms, until a retransmission. |

The agent redirects all of a domain's TAP devices, and lets ARP find the one with the VM's address. Choosing the first would fail after a replug, which puts the interface last.

The default port stays 6081. A default that depends on `--libvirt` would change the endpoint of a host that already has VMs. The error for an occupied port names the remedy.

## Wrong guesses

| Guess | Counterexample | Now |
| --- | --- | --- |
| Live metadata never outlasts a stop | A definition made from `virsh dumpxml` has it. A restart that the agent missed kept the VM ID, and a clone took the VM's location. | The offer names the UUID, and counts in a new process only if libvirt does not say that it has booted or been restored |
| The first interface shows that the guest runs | With that interface down in the guest and libvirtd down, a restarted agent never attached the VM | Every interface gets the ARP request |
| The XML path `metadata>offer` can have a namespace | `encoding/xml` applies it to the parent too, so no destination found an offer | A nested struct |

## Results

The longest time without an echo in a migration, with the blackout and beside an unpaced transfer, was 89 to 463 ms, and up to 651 ms on two cores with the race detector. A dial to a stopped VM fails in 10 to 20 ms. Post-copy, gateways of fc94469, and a poweroff while libvirtd is down each passed in one run outside the suite.

## Limits

- The test machine's kernel lacks Geneve, `act_police`, `sch_sfq` and `cls_fw`. A VXLAN device holds port 6081 instead, and libvirt's `tc` ignores the failure of those three. So no bandwidth limit was measured. KVM and vhost-net were not used.
- A destination whose agent dies between its announcement and its first write leaves a used offer. A further migration then needs `vm place`, after which the sessions continued in a trial. Writing before announcing would put the end of libvirt's job into every stall.
- A destination that refuses a migration before the copy begins, and does not tell the source, keeps a valid key until the next migration.
- A domain with an offer in its definition keeps its ID if the agent misses its stop and then first sees it suspended or resumed. The guest resets the old connections.
