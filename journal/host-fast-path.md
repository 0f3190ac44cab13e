# The host's kernel fast path

## Problem

A host with the agent cost 2.3 times one with kernel VXLAN, and [tuning the agent](host-cost.md) had gained nothing measurable with Linux guests. A prototype with tc-eBPF
had halved the cost of an unbatched round trip, but it served one guest, checked nothing and told the agent nothing.

## Method

`bench --hold` ran each load on 4 CPUs of a virtual machine whose load average was about 60. Other programs used the same CPUs at a low priority, so idle time was no measure.
`perf record -e cpu-clock -C` sampled the CPUs, and only the benchmark's processes and the network's softirq counted. A temporary build ended the lease in every second period of 4 s, so both
designs alternate within one run, three to five periods each. The periods of one design differ by 10% and more, so differences below about 7% are not resolved.
The agent's periods still pay for the flows' bookkeeping and the programs' first checks. The mix had about 8,000 sessions on 75 hosts, since the full one saturates 4 CPUs. The underlay was veth; no network card was measured.

## The agent's own path

In the mix, 69% of an agent's samples are in the kernel. Its own Go code has 8%, map lookups 4%, and garbage collection 0.2%. With their callees, `epoll_pwait` has 16%, `sendmmsg` 14%, `writev` 12% and
`recvmmsg` 2%; these shares include the softirq of other flows, which interrupts them. Removing all of the agent's own code would save under 3% of the mix's total, which this method cannot resolve. `sock_wfree` has 0.4%,
which agrees with the [earlier result](message-cost.md) on EPOLLOUT. So nothing was changed there. Only the wake-ups are worth removing.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Who has a connection | Both, with the agent's table copied into maps; or one at a time | One at a time. The agent withdraws a connection before it touches the record, and offers it again after the batch. No policy exists twice. |
| How it is withdrawn | A hash map, with a system call for each change and a wait for running programs; a lease for each connection; a lock word in a mapped array | The lock word. A withdrawal is one compare-and-swap, and its result has the kernel's last numbers. A lease for each connection would miss the sparse sessions, which are most of the mix. |
| A frozen agent | | One lease of 1 s for the host, renewed four times a second. A gateway's SACK ends it, since the agent then copies all segments. |
| Order between the two paths | Count the packets that wait for the agent; compare sequence numbers | Sequence numbers. The kernel cannot count the datagrams in a merged message. The same rule shows the agent every retransmission. |
| Checksums and segmentation | Pass the guest's partial checksums on, as the prototype did; complete them in BPF; let a veth device without offloads do it | veth. The prototype needed a gateway that ignores checksums, and BPF cannot clear the partial state. The pair also crosses into a guest's namespace. The outer UDP checksum follows from the lengths alone. |
| A guest that writes to its veth device | | The second program checks the connection and the port again. It is a `tc` filter, so it still drops everything after a crash. |
| Bulk data | Encapsulate large frames | Left to the agent. The prototype's software segmentation halved the gateway's download rate. The limit of 4 KiB was not tuned. |
| Building | A committed object from clang; the assembler of cilium/ebpf | The assembler. Offsets come from the Go structures, so nothing can be out of date. |

## Results

CPU time of all roles, in µs for a message or in ms for a Gbit, with the range of the periods:

| Load | Agent | Fast path | Ratio | The agent process alone |
| --- | --- | --- | --- | --- |
| Mix, first run | 315 (292-325) | 281 (264-309) | 0.89 | 70 to 22 |
| Mix, second run | 310 (279-334) | 252 (218-327) | 0.81 | 62 to 19 |
| Mix, final rules | 319 (294-346) | 275 (249-286) | 0.86 | 74 to 23 |
| Mix, HAProxy with kernel VXLAN, three runs in between | 213, 211, 219 | | | |
| Round trips, one session on each of 16 hosts | 202 (196-214) | 145 (131-159) | 0.72 | 43 to 0.8 |
| Round trips, 2,000 sessions, without the batch rule | 136 (129-144) | 152 (138-163) | 1.11 | 23 to 22 |
| The same with it | 129 (117-145) | 125 (120-131) | 0.97 | 21 to 19 |
| A hot VM with 2,000 sessions, without the batch rule | 137 (133-140) | 142 (130-158) | 1.04 | 18 to 17 |
| The same with it | 133 (129-138) | 132 (129-135) | 1.00 | 17 to 16 |
| Upload | 451 (436-464) | 466 (446-486) | 1.03 | 84 to 85 |
| Download | 493 (471-515) | 477 (449-537) | 0.97 | 109 to 101 |

The first two runs of the mix and the bulk rows precede the rules for overlap and batches. The row with 16 sessions precedes the batch rule, which one session on a host cannot trigger.

The stall's p99 had one run of each design, over ten cells of blackout and update delay: a median of 24 ms (12 to 34) with the fast path, and 23 ms (9 to 65) without. The busy machine dominates both, and the fast path was
slower in seven cells. A resume uses only the agent, since a VM's devices are created up to 250 ms later. That holds the kernel's RTNL lock, for which a resume without a prepared device can wait.

**The goal of HAProxy's total on the mix is missed:** the ratio rises from 0.68 to between 0.76 and 0.84 here. In the last run the remaining 56 µs are the agent (23), the control node (9), the client library (9), softirq (7), the gateway (6) and the guests (2).
An agent that cost nothing would give 0.87. The agent's rest is its timers, heartbeats, handshakes and large answers. At this size, fixed costs weigh more than twice as much as in the full mix, which was not measured.

Taking back 10,000 connections took 9 to 26 ms beside a running benchmark, and deciding on them again 16 to 34 ms. A hot VM's `Pause` pays the first, which lengthens its blackout. Each sweep pays the second under the VM's lock.
A verdict at first paid it too, for all VMs, and now touches only the dead gateway's connections.

## What failed

- **An echo never used the fast path.** With equal byte counts in both directions, a gateway repeats eight acknowledged bytes to [avoid the SYN cookie](syn-cookies.md), and the guest answers with a D-SACK. The first rules refused both. The wrong guesses were tail loss probes
  under overload, and a guest that always preempts the agent; a counter at each jump showed the cause. The kernel now takes an overlap of 16 bytes, and any option of the guest.
- **Batched round trips lost 11%.** The requests arrive merged and go to the agent, but each answer then left as a packet of its own. Connections from a batch of more than four now stay with the agent.
- cilium/ebpf 0.22 encodes every atomic operation as an addition unless the instruction's constant is set.
- Without `CAP_PERFMON` the verifier refused a stack that only a helper had filled. The test with the packaged unit's capabilities found that.

## Decision

The fast path is cheaper on interactive traffic, and level elsewhere. It is still **off by default**, behind `fast-path-device`, because it cannot keep one promise: its packets skip the host's IP stack. On an underlay with IPsec they would leave in plaintext,
and a host's firewall would not stop them. Detecting both at every moment would be a heuristic in front of a leak. Turn it on where the underlay needs neither.

A packet that a program has accepted can still be in the processor's backlog when a withdrawal returns. It is in-order data or an ACK, never a RST, so it is like one that the network has delayed.

In 150 disconnections under a flood of in-order segments, no packet arrived after the first read that followed the return.

The second program ignores the slot's state, so that a withdrawal loses no diverted packet. A guest that shares a namespace with its veth device can therefore write to that device on a withdrawn connection, until the slot is reused or the port is closed,
which follows a pause or a deletion by up to 250 ms. A test did so after a disconnection, with an arbitrary sequence number. The packet names only that VM's connection. A QEMU guest cannot reach the device.

Not built: `bpf_redirect_peer` and a direct redirect within one namespace, which would each save a pass through the backlog; and a hook in the IP stack for the guest's packets, which might keep IPsec and allow the default.

## Why the benchmark shows no saving

The mix ran with 6,000 sessions on three cores, once without and once with the fast path. These are the differences over about 8 s, with counters from 11 of the 75 hosts and from 30 guests.

| | Without | With |
| --- | --- | --- |
| Packets that the kernel carried: to guests; from guests | | 58%; 16% |
| Samples in the agents, the gateway and the control node | 13,866 | 10,702 |
| Samples in the guests and clients, with the softirq that interrupts them | 9,766 | 11,233 |
| Megabytes to clients | 71 | 67 |
| Guests' SACK recoveries; fast retransmissions; detected reorderings | 0; 0; 0 | 7; 19; 4 |

- Most of the guests' packets belong to answers above 4 KiB, which the agent carries in any case.
- About half of what the daemons save reappears in the guests' and clients' processes, whose calls now run the veth pair and the encapsulation. For each byte, the total fell by about 2%.
- **The fast path reorders.** By reading the code, a segment that the kernel has accepted can still be in a backlog when the agent sends the next frame. The gateway's SACK then reduces the guest's window, and ends the lease of the whole host for 10 s.

The doubled p99 was not reproduced: these cores gave 24 and 27 ms without it, and 23 and 30 with it. In those two runs the total cost was 465 and 493 µs against 557 and 561, while HAProxy had 413 to 466. The spurious recoveries are a candidate for the p99, but no measurement shows it. Nothing was changed.
