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

At first the VM then stayed `running`, so a new session failed after 5 s instead of waiting.

| Option | Verdict |
| --- | --- |
| A new location state | Gateways of fc94469 refuse it |
| The ordinary pause, with the host as its own destination | It signs a grant, disconnects the port and forwards packets to itself. The gateway's preloaded data would be lost, and it assumes delivery. |
| (e+1, paused, owner) while the VM stays attached, then (e+1, running, owner) | Chosen. Gateways and the directory need no change. |

It applies to every stop without a destination, also through QMP. The guest's first frame ends it, so no lost event can leave it in force. An arriving guest is exempt, because its last known state may be older than its first frame.

## A second migration with the same offer

If the destination's agent died between its announcement and its first write, the next host got the same grant and the same epoch. The gateways refused it, and the session hung until `vm place` (90 s in the test, which then gave up).

| Option | Verdict |
| --- | --- |
| Write before announcing | The write waits for the end of libvirt's job, which would become part of every stall |
| Let the key choose its epoch | An old key could no longer be voided by a higher epoch |
| A second grant that every destination uses after its write | Needs no evidence, but gives every migration a second resume, in the middle of the repair of the guest's timers |
| The same, only after an answer has shown another host at the first grant's epoch | Chosen. An ordinary migration is unchanged. |

The ownership rule already allows it: the signer may take the VM back at the next epoch, so its grant for the epoch after that counts. Only one host replaces the offer, and only that one uses the spare grant. So one spare grant suffices for any number of migrations in between. Its cost is that the key of the previous offer stays valid, just as the previous owner's right does, until the new owner states a higher location.

## The agent crashed libvirtd

One run of the suite lost a migration with "client socket is closed", just after the destination's agent had been stopped. In a loop of starts and SIGTERMs without any domain, libvirtd died with SIGSEGV at the 398th, after logging "could not find event callback 32644" from `remoteClientFreePrivateCallbacks` on a worker thread. That function frees a client's subscriptions, and `remoteClientCloseFunc` calls it without a lock.

The first guess was that only the library's calls to end the subscriptions raced with the close. Omitting those would have left the fault for every SIGKILL. A small client that closes its socket within 150 µs of its last call showed the whole kind, in 25 s for each row and 50 s for the last:

| Subscriptions | Call in progress at the close | Connections | Crashes of libvirtd |
| --- | --- | --- | --- |
| 5 | The five that end them | 8,221 | 79 |
| 5 | A listing | 8,168 | 67 |
| 4 | A fifth subscription | 14,785 | 14 |
| 0 | A first subscription | 26,802 | 9 |
| 5 | None | 13,770 | 0 |
| 0 | A listing | 59,010 | 0 |

Probably a worker whose reply fails and the event loop both close the client. So the agent has two sockets, as in the last two rows, and SIGTERM waits for the subscriptions' replies. The loop then ran 2,500 times without a crash. A SIGKILL during the five subscriptions remains, with a chance of about 1 in 1,000 if it hits one. One socket for each subscription would not remove that.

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

libvirt's policer ends the classification of the frames that it passes, so the agent's filters must precede it, and sessions bypassed `--outbound`. With a limit of 200 kB/s, a transfer ran at 6.1 MB/s. A `tbf` qdisc on the agent's own device gives 196 kB/s, also after a migration. It is a second bucket. Sharing libvirt's action would need a change to its result, in a filter that libvirt owns.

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

- The test machine's kernel lacks Geneve, `act_police`, `sch_sfq` and `cls_fw`. A VXLAN device holds port 6081 instead, and libvirt's `tc` ignores the failure of those three. One run of the steps for the port, the adoption and `domiftune` passed with the real modules, inside a QEMU guest with Debian's 6.1 kernel. Its time limits were raised for the nested emulation; the stalls were 97 to 310 ms. libvirt's own limits were not measured. KVM and vhost-net were not used.
- `vm place` is still needed if the next agent also dies, between its write and its use of the spare grant, and the domain leaves that host too before the agent is back.
- A destination that refuses a migration before the copy begins, and does not tell the source, keeps a valid key until the next migration.
- A domain with an offer in its definition keeps its ID if the agent misses its stop and then first sees it suspended or resumed. The guest resets the old connections.
