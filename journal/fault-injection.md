# Injecting partitions and machine loss

## Problem

The workloads need partitions between arbitrary nodes, a control plane that is unreachable even for clients, and a gateway machine whose kernel sends no FIN, RST or ACK. Three constraints shaped the answer:

- Black-box tests run `ovgate` in the machine's own network namespace, and that namespace's firewall must not change.
- The production binaries have no fault switch, and some sockets belong to libraries (etcd's peer transport).
- A partition must be silent. If the kernel still acknowledges or resets, a client learns of the failure early, and the test no longer checks the verdict protocol.

## Options

| Option | Result |
| --- | --- |
| Wrap connections and stop reading | Reasoned about only. The kernel keeps acknowledging, so TCP's backoff after a partition is never exercised, and etcd's sockets have no hook. |
| A namespace for each node, with nftables | Reasoned about only. Faithful, but needs thousands of veth pairs for a large fleet, and clients would have to enter a namespace. Still right for deployment tests. |
| SIGSTOP alone for machine loss | Reasoned about only. The kernel acknowledges data and completes handshakes, which makes it the same fault as a freeze. |
| A classic BPF filter on each socket of the node process | Chosen for partitions. It runs before TCP, so a dropped packet gets no answer. Each node has its own loopback address, so the filter matches source ranges. |
| A TCP MD5 key on each established socket, then SIGSTOP | Chosen for machine loss, with the filter on UDP sockets and an unreachable minimum TTL on listeners. A filter cannot drop outgoing segments. With a key that the peer lacks, each kernel discards the other's segments, also the FIN or RST at the process's death. |

The node finds its sockets through `/proc/self/fd`, so no daemon needs a hook for this.

## Measurements

One process with 18,800 TCP sockets, on a shared 32-core AMD EPYC virtual machine with Linux 7.3:

| Operation | Time |
| --- | --- |
| Attach a filter to every socket | 832 ms (one run; attaching alone takes 19 µs, because the kernel compiles each) |
| Partition from a peer that has none of the connections, skipping them | 150 to 247 ms (three runs) |
| Heal | 128 to 200 ms (three runs) |
| Machine loss | 217 ms (one run) |

So connected sockets get a filter only if their peer is blocked. A fault's start is taken before the call, so these times count against the product.

In a 5 s capture after a machine loss with one busy session, the lost gateway's address sent three TCP segments, each with the MD5 option, and no UDP. The client ended with `gateway_lost`.

With only an MTU set, the datagram interceptor costs 4.1 ns for each message of up to 64 datagrams, allocates nothing, and leaves segmentation offload intact.

## Wrong guesses

- Listeners first got the filter too. A gateway with published services has thousands, and they precede its connections in the scan. With 3,698 services on an idle machine, the loss took 624 and 649 ms in a node's two processes, and the slowest reset 3.6 s. With `IP_MINTTL` it takes 77 and 94 ms, and the reset 3.2 s (one run each). Under load the delay was about 2 s, which we took for a fault of the client ([failures-workload.md](failures-workload.md#the-late-resets)). The node now logs the duration.
- The same listeners made a partition's healing take up to 13 s on a saturated machine, and the outage's end was recorded after it. So two runs reported 28,000 reconnects within 2.7 and 0.25 s, while their progress lines showed over 10 s. The end is now recorded first, and public listeners get a filter only when clients are blocked. Healing then took 0.6 to 0.8 s. Earlier reconnect times after an outage are too low by their healing time. The uneven return of gateways that [loop-overload.md](loop-overload.md) describes was measured with that delay, and may be smaller without it.
- Socket filters were expected to work without root. This kernel accepts them on UDP sockets, but returns EPERM for TCP. Partitions and machine loss therefore report `unsupported` without root. `smoke.yaml` and the demo use neither.
- The first test failed with EOPNOTSUPP on a listener: Go opens listeners as Multipath TCP by default. `go.mod` now turns that off for all programs, so that simulated and production sockets stay the same.

## Ending a cluster

A parent-death signal reaches only direct children. It would miss a node that `node start` restarted from another process, and it removes no `linux` VM. Each cluster therefore has a keeper process that reads a pipe from the creator and runs the logic of `down` at EOF. The keeper also holds a listener on the first address of the cluster's block, so that no other cluster takes the addresses of dead nodes.

`os/exec` blocks one thread for each child that it waits for, and threads count against `pid_max`. Children are awaited through a pidfd in the network poller instead.

1,200 hosts and 16 gateways were ready in 6.8 s and ended in 1.8 s (one run). An idle host process has 7.3 threads with `GOMAXPROCS=2`. With `GOMAXPROCS=1` it has 5.9, and a proportional set size of 5.2 MiB (200 hosts). So 4,000 hosts need about 24,000 to 29,000 of the 32,768 PIDs; that size was not run.
