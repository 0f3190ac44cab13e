# A gateway gives the agents a rate for its heaviest VMs

## Problem

A guest with one open session could repeat that session's segments without a limit, [which no rule in the agent can stop](bugs/guest-flood.md). One TSO frame becomes 1,250 datagrams. They overflow a loop's socket, where the kernel drops all tenants' datagrams alike. In the test below, another tenant's echo got no answer in 20 s.

## The first version did not help

With the rate in place, the echo still timed out. The gateway's socket had stopped overflowing after two intervals, but the *host's* socket was full, at 32 MiB and 16,000 drops a second. The segments lay beyond a gap, and the gateway answered each with a duplicate ACK at once, outside its path's window: 1.4 million packets a second. A rate that the gateway can bear is not one that the agent can.

Now only a segment with new bytes gets its own ACK. Those are bounded by the receive window, whose updates the path schedules. The others share the ACK of the next flush.

| Three cores, a flood of up to 5 million datagrams a second | Another tenant's echo |
| --- | --- |
| Before | No answer in 20 s |
| Only the rate | No answer in 20 s |
| Only the shared ACK, gateway running an eighth of the time, two runs | Median 135 and 166 ms, slowest 503 and 298 ms |
| Both, the same gateway, three runs | Median 1, 2 and 13 ms, slowest 16, 37 and 36 ms |

At full speed, one loop read the 3 million repeated segments a second that four guests could send on these cores, so the test slows the gateway down. In that run, a VM on the same host waited up to 480 ms, and one on another host 45 ms. The agent's process was probably short of processors. A rate does not repair that.

## Options

| Question | Choice | Rejected |
| --- | --- | --- |
| When | At a second overflow within 10 s. The first one starts the counting, so an ordinary datagram costs one comparison. | At the first: a freeze or one resume burst would limit honest VMs. At a delay alone: every overload has one. |
| What counts | Datagrams, less one for every 512 bytes that they deliver or acknowledge | All datagrams: a transfer would be limited although its path already schedules it. Datagrams without progress: a guest can acknowledge an upload one byte at a time. Datagrams beyond the gateway's own packets: a flood pays for itself with the ACKs that it provokes. |
| How much | Half of what the saturated loop has read, shared by overlay and then by VM | A constant: it fits no two machines. Equal shares by VM: a tenant can have many. |
| For how long | While it is used, and 30 s more. The budget grows by 5% in each interval, and falls at a backlog of 25 ms. | A fixed time: the flood would overflow the socket at each expiry. A fixed budget: an honest VM that was limited once would never get the loop's capacity back. |
| Delivery | A message in each interval, valid for 1 s | Acknowledgments and handoffs: repetition already covers loss and an agent's restart. |

The rejected options were reasoned about, and not built.

A limit belongs to a VM *and* the host that sends its datagrams, so a host that forges a VM's ID limits only itself. The price is a new measurement after each migration.

## Ordinary load

With the usual socket buffer, no VM was limited in `hot_vm_2500`, `hot_vm_10000`, `host_overload`, `small_segments`, `many_downloads`, `cut_off_host_3.5s` or `accept_backlog`, on three cores. To force overflows, three of them ran again with a buffer of 416 KiB, as a gateway without `CAP_NET_ADMIN` may get (one run each):

| Scenario | Intervals with an overflow | Limited VMs |
| --- | --- | --- |
| `hot_vm_10000` | 21 | None |
| `many_downloads` | 159 | None. The losses at the socket stalled a download for 3.8 s. |
| `small_segments` | 10 | Two, at 53,000 and 62,000 datagrams a second. No message was lost, and the other tenant's p99 was 15 ms. |

## Left

- A flood that keeps the socket just short of an overflow gets no rate.
- A guest with a real transfer may send about three times that transfer's packets.
- An older agent drops the message as `control_unexpected`.

## Tests

`scenarios.TestGuestsFloodLeavesAnotherTenantsSessionsUnharmed`, `tcp.TestRepeatedSegmentsBeyondAGapShareOneAck`, `datapath.TestRateLimitCountsTheDatagramsOfEachFrame` and the tests of package `overflow`.
