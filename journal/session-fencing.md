# Fencing a session's earlier holders

## The problem

A drain finishes only if sessions can move to another gateway. The guest's socket keeps its 4-tuple, so the successor must use its predecessor's ingress address. The agent broke that in three ways. It dropped packets from another gateway's address. It sent the guest's packets to whichever gateway had sent last. And it reset the guest at the predecessor's verdict, which a retirement issues at once.

Routing alone is not enough: in a prototype, a guest read wrong bytes from a holder that kept retransmitting. The agent's part must be on every host before the first transfer, so it comes first. [transfers.md](transfers.md) has the gateways' side, and what it changed here.

## The interface for gateways

The messages are in `mesh.proto`, their Go types in `model/fencing.go`, and the conversions and size limits in `wire/fencing.go`. `internal/gateway/transfer` implements the rules below.

### Capabilities

- Set `adopts_sessions` in the registration, and only together with the answer to `HolderQuery`. Agents wait for that answer before some resets. Without the field, claims and foreign addresses are dropped.
- Transfer only while every host has `fences_sessions`. An older agent drops claims, and the packets with a foreign address.

### Claims

Send `SessionClaims` from the control socket to the VM's host: the VM ID, the epoch, and up to 15 claims. Each has the connection's key, the session ID, the term and the sequence number of the SYN that the guest has accepted. `ClaimResults` repeats each claim with its outcome, and with the holder and term that the agent then has. A claim is idempotent, and its sender repeats it until it has an answer.

| Outcome | Meaning | The claimant |
| --- | --- | --- |
| Granted | No packet of another gateway reaches the guest from now on, and the guest's packets come here. | Probes the guest for RCV.NXT, the window and its timestamp. The grant says nothing about the socket. |
| NotRunning | The VM is paused, elsewhere, or at another epoch. | Repeats, and at once at a resume or an abort. |
| Conflict | The key has a verified fence of another session. The agent asks that one's holder. | Repeats. |
| Superseded | Another holder has this or a higher term. | Stops for good, without a RST. |
| Ended | The agent has reset the connection, or the guest has accepted another SYN on the key. | Resets the client. |

- The first holder has term 1, and needs no claim. A successor uses `Term.Next`. Without a next term, the session stays.
- Claim again after each resume or abort, and when the host has a new incarnation. Only a handoff keeps a fence verified. Until then the agent drops both directions, so repeat the ACK and retransmit after the grant.
- Claim during a pause too, at the destination and the source. That makes the agent ask before it resets for the predecessor's verdict.
- A RST passes only after a grant at the present agent. Keep the leg until then.
- Data packets are unchanged: the holder's incarnation in the tunnel option, and the session's address inside. The guest's packets and ICMP errors go to `data_ports[port % count]` of the holder.

### Queries

`HolderQuery` lists up to 32 keys of one VM. For each:

| The gateway has | Answer |
| --- | --- |
| An established leg, also one of term 1 or of a published service, or a committed transfer to it | A claim at the query's epoch |
| A leg that is frozen, stored without a commit, or committed to a successor whose grant it does not know | None. The agent asks again after 600 ms. |
| Nothing, a tombstone, or an unfinished handshake | `HolderDenial`, with the query's VM ID, epoch and round, and `Mesh.ListAdopters` |

### What the agent relies on

1. B stores, A commits irrevocably, and only then B claims. A sends nothing after its commit, and retires only after B's grant or verdict.
2. B applies each store once. It discards one without a commit at A's verdict.
3. Every earlier holder keeps a tombstone while any gateway has the session. A tombstone answers no guest packet, and keeps the port from a new session. When no gateway has the session any more, it claims a higher term and resets the guest. After Superseded, it tries above the named term.
4. The address stays leased while any leg has it.

The agent's own checks of a reused key are a second defense behind 3 and 4, and are incomplete: it knows the accepted SYN only on the host that saw it.

### Room for failover

A claim can get further fields, such as a client's proof and the download position, and further outcomes. A claimant treats an unknown outcome as a lost answer. `Table.ApplyClaim` decides under the lock that orders deliveries, which is where a replay buffer must be checked. The fence's encoding has two reserved bytes. Nothing postpones a reset yet, and an unverified fence or a missing record grants any claim, which failover must not allow.

## Decisions

### A claim is a control message

| Option | Why not, or why |
| --- | --- |
| A data packet with a Geneve option, as in the prototype | It saves a round trip, since the claim is also the probe. But it is unauthenticated, and hosts hold and forward it, older ones too. |
| A control message (chosen) | It has the mesh's MAC and replay window. Its keys end with the agent's incarnation, and no host forwards it. With the epoch, a late claim can therefore reach only the table that it was meant for. |

The second property is what makes terms in packets unnecessary. Without the epoch check, a late claim meets a table that has lost the later grant, and wins.

### When the agent may reset

The first plan was to extend the query for an address's holder: no reset while any gateway retains the address. That is too coarse. If A transfers one session and crashes with a thousand others, the one would keep the thousand from their resets for days. So the query names connections.

| Whom to ask | Result |
| --- | --- |
| Nobody | A stale record resets a live session, in 40 of 40 seeds. |
| Only the gateways that have sent a claim | The same in 29 seeds: a late packet of A creates a record that looks verified. |
| Every adopter, for 500 ms | Not built. A successor that is cut off from the host for a second would lose its sessions. |
| Every adopter, without a limit | Not built. Any partition between a gateway and a host would delay the resets of every crash. |
| By the record's history (chosen) | Tracked since the guest's SYN-ACK or a grant: only the claimants of that address, usually none. Otherwise every adopter, without a limit. |

The cost remains for records with a gap, which every restart and every QEMU migration leaves. Once gateways adopt sessions, such a reset takes one more round trip, and waits while a live gateway is cut off from the host. Open sessions rank above timely resets. A verdict that stated "has never transferred a session" would remove that wait, but a crashed gateway cannot sign one.

The other cost: if A dies after its commit, and no claim of B has reached the agent by the verdict, the guest is reset as if there had been no transfer.

Denials count only while the set of live gateways is unchanged. Otherwise C denies, B transfers to C and dies, and everyone seems to have denied. A denial lists the adopters that its sender knows, so that a restarted agent does not decide among too few.

### Where the records go

Encoded connections pass through the followers, files and datagrams as one byte string. A second string would have changed some twenty signatures. So a fence is a record of double size in that string, and `SplitEncoding` moves it to a field of its own at the four places where the string leaves the process. The bit for a full history is one that 19bcf43 clears on a live connection, so a record that has passed an older agent has a gap, which is the safe reading. A handoff and a state file with a fence were both read by the code of 19bcf43.

## What the checks found

`TestTransfers` runs the real `conntrack.Table` against model gateways, for about 6 simulated minutes a seed. Its first runs found:

- **A late RST or SYN erased the entry's initial sequence number.** A late claim then took the next connection on those ports. The first repair, a fallback to the abort record, covered the RST and failed on the SYN in 1 of 700 seeds. The entry now keeps the number that the guest's SYN-ACK confirms, which makes it 56 bytes instead of 48.
- **A FIN or RST does not show that a connection has ended.** At first a SYN removed the fence of a closed entry. Now it waits for the denials, which costs a SYN retransmission if a port is reused within a minute or so.
- **A duplicate of a store revived an old term.** B had passed the session on, stored A's transfer again, and claimed term 2 at an agent without a record. That is rule 2 above.

A breadth-first model of one session (3 gateways, 4 terms, 2 crashes, 2 lost or stale records, packets and claims delayed without limit) has no fault in 27,602 states. It finds one each without the epoch check, with trusted files, without queries, and with denials that outlast a verdict.

One exception remains, by design. An agent without a record delivers a late packet of the address's own gateway, because it cannot tell that from a session that never moved. That gateway has sent nothing since its commit, so the packet is an ordinary old duplicate.

| Safeguard removed | Seeds that fail, of 40 |
| --- | --- |
| Fence; unverified fence; terms of one session; SYN clears the fence; inquiry before a reset; denied fence | 40 each |
| Order of terms; fence in a handoff | 38 each |
| Gap in the history | 29 |
| Waiting successor | 27 |
| Route to the holder | 18 |
| Foreign address; SYN on a held port | 5 each |
| Claim's epoch | 4 |
| Claim's connection | 2 |
| Denials after a verdict; the round of a denial | 0. They are not in the safeguard table, and `TestDenialsPrecedingAVerdictDoNotCount` fails without either. |

## Cost

A packet of a VM without fences meets two more tests of a flag or a length inbound, and one lookup in a nil map outbound. Medians for one packet and its reply, in alternating runs on one core of a busy machine:

| Benchmark | 19bcf43 | Now |
| --- | --- | --- |
| `BenchmarkPacketAndReply`, 7 runs | 5.39 µs (4.84 to 5.82) | 5.32 µs (4.76 to 5.71) |
| The same with an interceptor that discards the reply, 11 runs | 585 ns (502 to 710) | 574 ns (501 to 708) |
| `BenchmarkAdoptedPacketAndReply`, 7 runs | | 5.20 µs (4.82 to 5.68) |

The differences are below the noise. A VM with one fence costs its other connections a few map lookups for each packet, which was not measured.

## Not done

- Under QEMU, an adopted session's overdue segments are not carried to the destination, and what the guest sends before the new claim is dropped. Both cost time only.
- An agent does not check that a claimed address is an ingress address. Gateways are trusted with every VM.
