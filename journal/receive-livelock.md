# An overloaded loop must read before it retransmits

## Problem

Found by accident. A shortened copy of `storm.yaml` with `verification_s: 6` closes 75,000 sessions within 2 s. With 8 loops in each gateway, that gave a stall p99 of 285 to 1,738 ms in three runs. With 2 or 3 loops, all nine runs collapsed: 40,000 to 120,000 connections were still open at the end.

One gateway with one loop and 18,746 sessions reproduced it. Each second it sent 17,000 packets and counted 15,000 retransmission timeouts, but read fewer than 2,000 packets, while its socket overflowed.

## Cause

An iteration ran every due timer, and then read at most 256 datagrams. Once enough connections were late, their retransmissions and location probes took longer than the retransmission timeout, so each iteration found them all due again. The acknowledgments that would have stopped this were in the socket.

## Fix

The engine's timers run only when the loop has emptied its tunnel socket, or after a second without that. An iteration reads up to 1,024 datagrams, more than its 256 client events can cause.

| One loop, 18,746 closes in 1.7 s, one run each | Retransmission timeouts | Open at the end |
| --- | --- | --- |
| Before | 71,280 | 30,895 connections |
| After | 0 | 0 |

The two changes were not measured separately. The netstack engine has no such protection, because gVisor's timers run on its own goroutines.
