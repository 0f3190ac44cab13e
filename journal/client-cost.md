# The client's CPU time for each message

## Profile

`session_mix` on 10 cores of a busy machine: about 90 µs for each message in the client processes.

| Part | % |
| --- | --- |
| The scheduler: waiting for the network, and waking threads | 19 |
| Writing to the socket, with the veth and the bridge | 18 |
| Reading, decrypting and handing to the reader | 16 |
| New sessions | 11 |
| The runtime's monitor thread | 8 |
| Heartbeat datagrams | 6 |
| Encrypting | 4 |
| The generator and the rest | 18 |

## Raw system calls

Each ordinary system call of a mostly idle process wakes the monitor thread. The simulator already avoided that. Its code is now `internal/net/rawsocket`, which the client uses for open sessions and heartbeats on Linux.

| Alternating runs | Ordinary calls | Raw calls |
| --- | --- | --- |
| One session, an echo every 2 ms: client µs for each, median of three periods | 580, 277, 382 | 193, 210, 282 |
| `session_mix`: the clients' busy cores | 1.64, 1.50, 1.42 | 1.37, 1.54, 1.24 |

The machine's speed varied by half between runs. Each pair of the first row has a gain of at least 24%. The second row's mean falls by 9%, which is not resolved.

Workloads gain nothing from this, since their sockets were raw before. Their workers now request huge pages for the heap. In one run, four workers with them used 20.4 to 21.6 s, and four without 21.8 to 22.6 s.

**We did not compare the result with fc94469.** That version's generator shares one client among 5,000 users, so it verifies no certificate twice and has no socket for each user's heartbeats.

## Not built

- Skipping the read that returns `EAGAIN`. Go clears a socket's readiness at the start of each read, so an edge could be lost.
- Letting the caller of `Read` read the socket itself would save a goroutine switch and a copy, an estimated 6%. Heartbeats and resets would then need a second reader while the application does not read.
