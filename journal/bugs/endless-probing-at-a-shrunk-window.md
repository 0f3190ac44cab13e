# A repair probed forever, and its session hung

**Found by** the extended independent check, in one of three runs of the fleet. A bulk session stalled for 11.7 s, after three migrations within a second on a route with a round trip of 100 ms.

**Reproduction.** 40 bulk echo sessions to 8 Linux guests, a one-way delay of 50 ms throughout, and bursts of migrations with pauses of 150 to 320 ms. In three runs of about a minute, 1, 1 and 3 sessions hung until their clients gave up, 45 s after their planned end.

**Cause.** The last two runs traced each repair's segments, and their four hung sessions had the same cycle:

1. A repair had shrunk the guest's window, and the next pause began before its release had arrived.
2. Linux sends a bare ACK at that window's edge, below RCV.NXT. The connection discards it, so the data that it acknowledges stays outstanding.
3. The repair took an answer that acknowledges outstanding data for a delayed ACK from the outage. It reset its attempt count and probed again, so the limit of attempts never applied either.

Only new data toward the guest could end that, and the send window was full. An earlier fix had accepted answers at that edge, but its test had no outstanding data.

**Wrong guess.** The first hung guest had a firewall, and we worked out how connection tracking could drop every ACK. Guests without one hung too. That first hang had no trace, though, and may be the one that remains.

| Option | Decision |
| --- | --- |
| Process the acknowledgment of a segment below RCV.NXT while the ACK is held | Not built. It changes the acceptance test and TS.Recent for every repair. |
| Count an answer below RCV.NXT whatever it acknowledges | Chosen. Such a segment must already report the probe, and the change affects only the state that hung. |

**Result.** Three runs with 1,028 migrations had no stall above 1.41 s.

**Open.** That load became `TestLongRoutesKeepPromises`, which then failed for two other reasons:

- A guest with the window of 32 bytes waits for its persist timer, with a timeout of 1 to 2.4 s and up to three backoffs. The ACK of each further resume restarts that timer. Such stalls lasted from 2.3 to 7 s.
- In two of eight runs, one session to a guest with a firewall hung for good. Its guest had 75 or 83 unacknowledged segments, and got no ACK that advanced them. A run of 100 s with traces and a firewall in every guest did not repeat it. [A later analysis](held-ack-outside-a-firewalls-window.md) found a cause and removed it.

**Test.** `TestAnswerAtTheWindowsEdgeMayAcknowledgeOutstandingData`.
