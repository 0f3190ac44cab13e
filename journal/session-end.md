# A session's end as a state machine

## Problem

The event loop ended a session from three states, seven flags and one deadline that nine places set. Whatever had set it, its expiry meant "closed", which sent the TLS alert that tells a client of success. No unit test reached that code.

| Input, with a client timeout of 1 s where it matters | fc94469 | Now |
| --- | --- | --- |
| 60,000 bytes to a half-closed guest that reads after 4 s | 6,316 bytes, then a reset | All bytes |
| The same guest closes without reading | `connect` exits with 0 | `connection_reset` |
| A published client reads 1 MiB after 4 s | 128,460 bytes, then a reset | All bytes |
| The guest resets while the client only writes | No result in 25 s | A reset after 10 s |
| `before`, an urgent `!` and `after` through a published port | `before`, and nothing more in 10 s | `before!after` |
| A dial waits for a paused VM at a drain's deadline | `connection_reset` | Another gateway |
| A client returns after the gateway's client timeout | `gateway_lost` | `client_timeout` |

The third row was found by listing the places that set the deadline, and the sixth by the independent check.

## Design

`gateway/session` has one timeout and one outcome for each state, and one function that reports success. A table test applies each of 20 events to each state. The machine calls two interfaces instead of returning actions, since a list of actions for each message would cost an allocation or a copy.

Decisions, of which the alternatives were reasoned about and not built:

- **A connected client waits for a slow guest without a limit.** A timeout that progress restarts looked natural, but a guest that reads 50 B/s opens its window only after minutes, and the client can end the wait itself. Only a session whose client has left has such a timeout.
- **Success includes the FIN's acknowledgment.** Otherwise a pause could lose the EOF after the client had been told. A RST in its place also counts, if every byte was acknowledged: that is how a guest answers after it has closed and forgotten its socket.
- **A guest's RST waits a fixed 10 s.** Restarting that on progress would let a slow reader hide the reset from its own writer.
- **`SO_OOBINLINE` alone is not enough.** A read still stops at the urgent mark, and the loop took a short read for an empty socket. `EPOLLPRI` now makes it read until `EAGAIN`.

## The client timeout

It was the kernel's: `TCP_USER_TIMEOUT` for TLS, and keepalives for published ports. Neither can depend on whether a session is idle or its gateway drains, and the first also ends a stopped process whose machine still answers. The session now reads `TCP_INFO`, and sets its next check to the earliest time at which the timeout could be reached. A healthy session so costs one system call in 10 minutes. Heartbeats stop during the long wait, or they would add up to 560 KB in each socket over 12 hours.

Go's monotonic clock stops during a suspend on Linux, so the client measures an outage on the wall clock. It uses that only to name the cause of a reset, after asking a broker for a verdict. Two wrong first versions: the threshold was the gateway's exact one, which leaves no margin for scheduling; and a session that had not yet received a heartbeat had no last contact. The second was what the test had caught.

Left as it was: a backup holds a dead gateway's public address for 10 minutes, so a published client that returns later finds nobody until a new incarnation has the address.
