# A memory budget that holds

## Problem

With `--memory-mib 256`, 1,200 blocked sessions took 703 MiB. The budget missed four things:

1. Every window could grow to 256 KiB outside it.
2. The kernel's buffers. With a budget of 32 MiB, 100 blocked sessions, half of them published, held 51 MiB in the gateway and 217 MiB in its sockets. They now hold 5 and 6 MiB.
3. Garbage: the collector let the heap grow by half.
4. Credit never came back, so idle sessions kept the budget, and a new session's window stayed at 256 KiB.

## Options

| Part | Rejected, by reasoning | Chosen |
| --- | --- | --- |
| Growth when the budget is short | A guaranteed size, which is the fault | An account for each tenant, which may hold as much as stays free |
| The send queue of a client's socket | `SO_SNDBUF`: Debian's `wmem_max` would cap every download. `TCP_NOTSENT_LOWAT`: it does not bound bytes in flight, and causes short writes. | Read `SIOCOUTQ` at each window grant, reserve that, and withhold from the guest what cannot be reserved |
| The receive buffer of a published socket | Let the kernel tune it and shrink it later: that drops advertised data, and the client's backoff then outlasts a pause | The leg gives half of the session's window to the socket |
| Idle credit | Count only buffered bytes: idle sessions could then exceed the budget together | Reclaim and Release frames, and a smaller TCP window for the guest, only under pressure |

## A wrong guess

The first version counted a client's credit once, since a byte is either in the socket or in the gateway. Its peak with 1,200 blocked sessions was 241 MiB, and that looked done. The benchmark's `memory_budget` scenario samples while the loop is saturated, and measured 294, 315 and 318 MiB: 69 MiB of uploads waited in the sockets for their turns, while the rings that had held the previous bytes stayed resident in their pool. The collector cannot return memory as fast as sockets fill, so the bound must be the sum of both maxima.

That makes a session's share 224 KiB instead of 160. Lowering the capacity would have refused sessions that existing settings admit. So a gateway whose capacity comes from its memory starts guests at 16 KiB, which costs two short round trips. The default settings keep 64 KiB.

With that window, and 4 KiB of socket queue without a reservation, a tenant whose account was spent downloaded at about 2 MB/s for each session: every grant waited for the 8 ms timer. The test with 100 sessions took 58 s instead of 20. 48 KiB of queue now need no reservation.

## The kernel's overhead

Later, `memory_budget` peaked at 304 to 388 MiB in six runs. Samples showed a heap of at most 145 MiB, 28 MiB of the binary, and 95 MiB in the receive buffers for 60 MiB of uploads that waited for bulk turns. The kernel's overhead of 60% was not in the budget. Adding it would lower the capacity for 256 MiB to 877 sessions.

Under memory pressure, the loop now reads a client that has only its initial credit at once, without a turn. That credit bounds the read. The peak was 181 to 189 MiB in four runs. The cost to other sessions' latency under such pressure was not measured. The worst case is not bounded strictly: all clients can still fill their sockets while the loop is frozen.

## Result

Budget of 256 MiB, 1,200 sessions, single runs on a busy machine, resident memory plus sockets:

| Load | MiB |
| --- | --- |
| `memory_budget`, peak | 226 |
| Blocked in both directions | 166 + 19 |
| Uploads, in a pause and after it | 160 + 0; 159 + 72 |
| Downloads | 92 + 0 |
| Published downloads | 50 + 3 |

## Limits

- A client of fc94469 ignores Reclaim. Its window stays reserved, within its tenant's account.
- Within one tenant, blocked sessions keep what they have, and its other sessions then stay at the initial windows.
- Linux ignores a smaller window in a bare ACK. A burst of over the initial window from a reclaimed idle guest can so cost a retransmission.
- A TLS client that sends beyond its credit can fill its receive buffer until the loop reads it and resets the session.
