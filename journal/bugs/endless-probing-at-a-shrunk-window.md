# A repair probed forever, and its session hung

**Found by** the extended independent check, in one of three runs of the fleet. A bulk session stalled for 11.7 s, after three migrations within a second on a route with a round trip of 100 ms.

**Reproduction.** 40 bulk echo sessions to 8 Linux guests, a one-way delay of 50 ms throughout, and bursts of migrations with pauses of 150 to 320 ms. In three runs of about a minute, 1, 1 and 3 sessions hung until their clients gave up, 45 s after their planned end.

**Cause.** A trace of each repair's segments showed the same cycle in all of them:

1. A repair had shrunk the guest's window, and the next pause began before its release had arrived.
2. Linux sends a bare ACK at that window's edge, below RCV.NXT. The connection discards it, so the data that it acknowledges stays outstanding.
3. The repair took an answer that acknowledges outstanding data for a delayed ACK from the outage. It reset its attempt count and probed again, so the limit of attempts never applied either.

Only new data toward the guest could end that, and the send window was full. An earlier fix had accepted answers at that edge, but its test had no outstanding data.

**Wrong guess.** The first hung guest had a firewall, and we worked out how connection tracking could drop every ACK. Guests without one hung too.

| Option | Decision |
| --- | --- |
| Process the acknowledgment of a segment below RCV.NXT while the ACK is held | Not built. It changes the acceptance test and TS.Recent for every repair. |
| Count an answer below RCV.NXT whatever it acknowledges | Chosen. Such a segment must already report the probe, and the change affects only the state that hung. |

**Result.** Three runs with 1,028 migrations had no stall above 1.41 s.

**Open.** In one of the runs before the fix, a guest with the window of 32 bytes waited 3.2 s for its persist timer. It had a timeout of 1.3 s and two backoffs, and each of a series of resumes had restarted that timer. The fix does not address that.

**Test.** `TestAnswerAtTheWindowsEdgeMayAcknowledgeOutstandingData`.
