# Who may state a VM's location

## Problem

Hosts were authenticated, and the highest location won whoever stated it. On fc94469:

| Input | Result |
| --- | --- |
| A `Pause` that the hypervisor had given up reaches the agent after its `Attach` | The running VM stays paused for good |
| `delete` on the destination of a cancelled migration | The running VM is deleted |
| A QEMU migration without `offer`, then `attach` | Exit 0, an unreachable VM, and nothing in `status` |
| `Attach` of another host's VM at epoch 2^64-1 | That host gets its sessions, and no epoch can outrank it |
| An agent reports 100 invented deletions, any endpoint, or one `AddressConflict` | 100 tombstones; the route moves; the gateway ends |

The fix must keep migrations independent of the control plane and of the source's survival, and add nothing to a resume. The options were reasoned about unless a result is given.

## Proof of a move

| Option | Verdict |
| --- | --- |
| Trust only the owner's authenticated pause | No signatures, but a node that misses the pause never follows if the source dies. It is still the usual path: it makes the resume a comparison, and serves a destination that knows no grants. |
| Grants, kept until all nodes have confirmed them | A restored directory has confirmed and forgotten. Every VM that moved since the backup would need an operator. |
| The same, and the directory believes the gateways | One gateway could then redirect every VM, and a lie told to one lagging gateway would become the directory's. |
| The directory signs a placement for each report, which starts the chain anew | Chosen. A chain then proves itself to any node, nobody tracks confirmations, and `vm place` and restores need no second mechanism. It costs one signature for each report. |

Without a control plane, a chain would grow with each migration. Keeping only each host's last grant bounds it by the number of hosts, and a property test shows that it still leads from every earlier location. Each datagram carries one grant (545 bytes, against 54 without), since two would not pass a small MTU.

`HostService.Offer` does not know the destination, so that grant is signed at `Pause` and verified during the blackout. A QEMU offer names it, and is verified during the precopy. A grant to a one-time key would be one more kind of `to`, and needs no other change of the rule.

| Cost (`go test ./internal/cluster/pki -bench Grant`, one run on a busy AMD EPYC) | |
| --- | --- |
| Signing a grant or a placement | 48 µs |
| Verifying one. A gateway verifies two for a migration, before the resume. | 93 µs |
| The rule at the resume | 0.38 µs |

A gateway keeps 557 bytes for each VM that has migrated (heap growth for 10,000 chains), or 22 MB for 40,000. The stall in a storm was not compared with and without grants.

## Wrong guesses

The deterministic simulation found all but the last three. It passes seeds 0 to 1,599, with 272,000 migrations, 195,000 refused claims and 2,300 placements.

| Guess | Counterexample | Now |
| --- | --- | --- |
| A host that still has a record of the VM may attach it at any epoch | The source, not yet detached, attaches at 2^64-1 and passes for a return | A claim says whether it rests on an `Attach` alone. Such a claim needs the exact epoch. |
| Any refusal should fail the next `Offer` | A late acknowledgment reaches a restarted agent before the first acceptance, in about a third of the seeds | Only a location that is not older than the host's own does |
| A host that learns a generation takes its epoch | It reuses an epoch that its previous process had announced for another destination | It keeps the higher one |
| A grant always has a generation | A restarted agent hands over a VM that was once placed, before anyone has answered it (1 of 640 seeds). An evacuation of a host that is cut off does the same. | Such a grant says so, and counts in the current generation |
| Comparing with a location of generation 0 ignores generations | Host and gateways answered each other without end | The comparison copies the generation |
| `vm place` works on any host | An agent of fc94469 never learns the new epoch, and its next abort was refused (the upgrade test) | It is refused for such a host |
| The pause tells every node the previous owner | A QEMU source of fc94469 signs no grant for its reserved epoch, and could not take its VM back (the QEMU test with one old agent) | The exemption for old agents records the source too |
| `status` can send a fourth request at once | A request without a declared length counted as 64 MiB of the token's budget (the QEMU test) | The server measures small bodies |

## Other decisions

- **A generation is 0 at the registration**, so a restarted agent and every node of fc94469 have the right one for nearly all VMs. A placement takes the clock's milliseconds, which exceed the generations that a restore has lost.
- **A refused attachment stays connected.** Every node that answered may merely be behind, and a hypervisor does not repeat a refusal. Rolling back would turn that into a lost VM.
- **A deletion of an unattached VM asks first.** A gateway that has missed the VM's departure would accept it, and a deletion is final.
- **Packets from outside the chain are held, not dropped.** A gateway that missed the pause gets the guest's first packets before the grant, and a drop would cost the guest's backed-off timer.
- **Control nodes poll the hosts for disowned VMs.** Gateways notice only VMs with sessions. Two answers, 2 s apart, raised the alert after 3.3 s with a scrape interval of 1 s.

## Limits

- An owner can tell different nodes different things about its own VM, and a node that has missed a move still trusts the former owner. `vm place` overrides both.
- The proof is lost if the directory is behind, and every host and gateway that held the chain has restarted. A move from an agent of fc94469 has none either, if that agent is upgraded before the directory has the move. The VM then shows as misplaced.

## A held packet must ask the recorded host

`realclients.TestClientsSurviveMigrations` hung once in 23 migrations with forwarding as the only location path. One gateway's sessions had counted 22 migrations, and both waited for the guest. Before the chain check, the guest's packets from the new host were acknowledged, and the ACK provoked the old host's redirect. Now they were held, so nothing went to the old host, and the guest's retransmissions changed nothing.

A held packet now makes the VM suspect, as a timeout does: the gateway probes the recorded host, and asks the directory after a second. The first version of `TestClientThatOnlyReadsFollowsEachPath` passed without the fix, because its guest wrote every 20 ms and a delayed ACK always reached the old host. With 600 ms it hung for the whole minute.
