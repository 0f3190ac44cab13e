# Guests that lack a connection, and say nothing

## Problem

| Input | fc94469 | Now |
| --- | --- | --- |
| The guest loses an idle socket without a RST | No reset in 2 minutes, and a drain waits | Reset and drained after about 61 s |
| 50 sessions opened in a pause, backlog of 5, the server speaks first | 17 without a greeting after 10 s | None |
| The same, the client writes single bytes first | 43 reset | None |
| The same without SYN cookies | The last greeting after 2.2 s | Within the limit of 2 s |
| 40 sessions aborted in a pause, the guest drops invalid packets | 17 guest sockets open 2 s after the resume | None |

These are single runs of the tests in `test/scenarios/silent_guest_test.go`. The benchmark's `accept_backlog` scenario had a request p99 of 76 ms in one run.

## A full accept queue

Linux answers all SYNs of a burst, and then drops the last ACK of those that do not fit. With a SYN cookie it keeps no state, so it never asks again. A later data segment does not match the cookie and draws a RST. By reading Linux's cookie check, one that is 1 to 3 bytes further on can even match as another MSS, and lose the first bytes.

| Option | Result |
| --- | --- |
| Pace the SYNs | Rejected: no rate suits every server, and it only makes the fault rarer. |
| Ask with a keepalive probe | Rejected: its old sequence number draws a RST from a listener, or matches the cookie wrongly. |
| Ask with a duplicate SYN | Rejected: it is safe, but the answer may have another initial sequence number, and then either handshake can complete. |
| Repeat the ACK until the guest sends anything, with one segment in flight until then | Chosen. |

The repeats grow with the connection's age, and each connection shortens its intervals and its SYN timeouts by its own share, so that a burst does not return as a burst. The costs: a session in which nobody speaks sends 25 to 50 bare ACKs in its first minute, and a first message of several segments takes one more round trip to the guest. The parts were not measured separately.

## Keepalive

The session's 2 s timer drives it, because TCP's own wheel spans only half a second. Unanswered probes end at the host timeout, since a frozen guest looks the same as a lost one.

There is none after the guest's FIN. Linux forgets a closed socket after 60 s, and the RST for a probe would then cut off a client that is still reading the complete stream. The gateway cannot see how much a TLS client has read. That client has its EOF and waits for nothing, and its next write finds out.

The tickles that follow an abort had random numbers, which a stateful firewall drops in about half of the cases. They now have the numbers of a keepalive.

## Reassembly

Each fragment had its own slice, so a segment just before one copied it: up to 1 MiB for one byte, or 181 µs. Limiting the copy, by not merging, would have used up the 128 fragments and broken the SACK blocks. All out-of-order data now lies at its offset in one pooled ring, and a fragment is only a range. `BenchmarkDescendingSegments` takes 0.7 µs for a segment, including the test's packet construction and the ACK.
