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

One run with default settings cut a client's network for 17 minutes. It is too long for the test suite, which has the same cases as scripts.

| Session | Guest | Client |
| --- | --- | --- |
| Idle | Stayed open | Exchanged bytes 0.36 s after the network's return |
| With bytes in transit | Reset after 10 min 2 s | `client_timeout` after 10 min 5 s |
| Blocked | Reset after 10 min 0 s | `client_timeout` after 10 min 1 s |
| Idle, on a draining gateway | Reset after 10 min 1 s | `client_timeout` at the network's return |

## Cost

290fc74 and its parent, alternately, on a busy machine where HAProxy's own figures varied by up to a factor of two.

| Row | Before | After |
| --- | --- | --- |
| TLS round trips, thousands per CPU-second | 23.5, 24.6, 26.7 | 24.9, 21.3, 30.5 |
| TLS upload, Gbit/s per core | 4.1, 5.0, 5.0 | 4.6, 3.4, 4.4 |
| TLS download | 3.7, 4.8, 4.6 | 4.3, 4.5, 3.6 |
| Published round trips | 13.6, 35.4, 36.7 | 28.8, 33.3, 36.9 |
| Published upload | 4.3, 6.6, 6.1 | 5.2, 6.7, 5.5 |
| Published download | 4.8, 4.2, 5.4 | 4.7, 5.3, 4.9 |

No difference is resolved. The TLS upload's median is 12% lower, while HAProxy's in the same runs is 27% lower; that row needs a quiet machine. A TLS session's relay and client leg take 576 bytes of heap, as before.
