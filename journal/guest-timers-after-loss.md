# The guest's timers after a lost packet

This continues [linux-guest-timers.md](linux-guest-timers.md). Figures are from Linux 7.3 on four cores of a busy shared machine.

## Problem

One lost packet before a pause stalled a BBR guest for up to 34 s. At 20% loss, about one resume in 400 stalled for over 2 s, with BBR and with CUBIC. Captures showed three causes:

1. A flight with the start of a write counted as application-limited. Linux clears that mark at the next delivery, and does not set it for a write that waits in loss recovery. So the gateway skipped the repair.
2. The SACK repair left a gap of one byte in a segment that had had a SACK before the pause. Linux takes that for reneging, and discards rate samples until the recovery ends.
3. The exact ACK of the small window and its two repeats were lost or delayed. Later packets acknowledged one byte less, and that byte waited 6 to 7 s for the backed-off timer. This was five of the seven stalls in one BBR run, and needs no BBR.

## Options

| Option | Result |
| --- | --- |
| The small window for every flight that is not a small write, and no SACK repair | An earlier prototype. It deletes 196 lines, and staged stalls take 0.24 to 0.44 s. But Reno's p99 rose from 18 to 248 ms, BBR with neither timestamps nor ICMP from 18 ms to 13.8 s, and two other cases to 2.6 and 5.3 s. |
| The small window after a loss | Reasoned. It would protect an idle BBR guest, but cost each CUBIC guest one timeout, 0.27 s instead of 1 ms. The gateway cannot tell the two apart. |
| The request for every flight | Reasoned. It needs no sign of loss, but adds round trips and packets to every busy resume. |
| Undo CUBIC's timeout with an old echo, so that it too answers a request | Reasoned. The first segment then keeps its retransmission mark, and an idle guest still shows nothing. |
| ICMP errors to force two small retransmissions | Rejected: they fail a socket with `IP_RECVERR`, and no data is lost here. |
| **The request for every flight that has timed out after a loss** | Chosen. It costs CUBIC a round trip, and changes nothing without loss. |

The sign of loss is a gap in the guest's IP identifications, or a duplicate after a timeout. Unlike a gap in the sequence numbers, it also shows a lost segment that nothing followed. A guest that sends for a request uses BBR, so it may get the small window if the SACK then fails.

**This adds rules and deletes none.** Each mechanism that the prototype deleted has a row that only it keeps.

## Staged cases

`tcp.TestLostPacketBeforeAPauseDoesNotPaceTheGuest` has a shorter form of this table. Times are in ms, from one run each, for a lost first segment; a lost only segment and its tail loss probe gave the same within 5 ms, except where shown. The guest's clock runs.

| Guest | Pause | Before | After |
| --- | --- | --- | --- |
| BBR | 1; 3.4; 8; 15 s | 2,544; 10,190; 20,378; 34,301 | 6; 5; 6; 5 |
| BBR without ICMP; without timestamps; with neither | 8 s | 20,378; 20,355; 20,355 | 9; 9; 10 |
| BBR that writes 1 s after the resume | 1; 3.4; 8; 15 s | 24,566 at 8 s | 174; 355; 709; 1,453 (only segment: 128; 355; 608; 1,147) |
| BBR without SACK, only segment | 8 s | 13,585 | **6,813** |
| CUBIC in all these cases | | 1 to 4, once 27 | 1 to 2 |

The idle guest gains from a side effect: Linux counts each D-SACK as a delivered packet, up to its number of retransmissions. The request therefore reports each retransmission that arrived. A fixed number would be wrong, since Linux also counts the excess, and would ignore later requests.

The 34 cases of `TestLinuxGuestIsNotPacedByAPause` and `TestKnownFaultsOfGuestTimersStillShow` ran three times with each build, both at once. Their staging fails in some runs, so the three rows that differed ran 12 to 14 times more. One was slower, which the last correction below ended.

## 20% loss

Each run had 800 published echo sessions on 10 guests and four pauses of 8 s, with loss from 3 s before each to 3 s after it. A case is the longest silence of a session after a resume. Times are in s.

| Guest | Build | p99 | p99.9 | Longest | Over 2 s, of 3,200 |
| --- | --- | --- | --- | --- | --- |
| BBR | Before | 1.09, 1.22, 1.17 | 7.1, 6.6, 2.9 | 20.0, 7.3, 6.6 | 7, 8, 8 |
| BBR | A draft, without the last three corrections below | 1.02, 1.00, 0.98 | 1.86, 1.48, 1.65 | 2.3, 1.9, 1.9 | 2, 0, 0 |
| CUBIC | Before | 1.30 | 6.2 | 7.8 | 8 |
| CUBIC | That draft | 0.99 | 2.0 | 9.4 | 4 |
| BBR | Final; other tests shared the cores in the second run | 0.98, 1.27, 1.04 | 1.60, 2.16, 1.58 | 8.5, 8.2, 2.1 | 2, 7, 1 |
| CUBIC | Final, with shared cores | 1.05 | 1.68 | 2.1 | 1 |

The final runs precede the last correction, which affects only an outage that follows no loss. The median was 0.30 to 0.33 s, and up to 0.46 s with shared cores. **The goal of 1.5 s for p99.9 is missed.** In the three BBR runs of the draft, 3 of the silences over 1.5 s had input waiting in the guest, and each was a pacing delay. In the five that we read in an earlier run, the guest had echoed all its input, and the gateway's next data took 1.5 to 2 s to arrive. That is the gateway's sender at 20% loss, not a timer of the guest.

## What failed

| Attempt | Result |
| --- | --- |
| The staging without a delay, and with the tail loss probe delivered | It stalled the old build in 5 of 18 BBR cases, instead of 17. A fast exchange renews BBR's estimate. |
| A window of one segment after a failed SACK | p99.9 of 2.2 s. The SACK had already given the low sample. |
| A SACK for everything after the gap | Six stalls of 9.4 s in a run. It covered segments from before the pause, so it was an RTT sample of the pause, and the persist timer took that long. |
| Taking each answer as proof that the guest sent nothing | A stall of 5 s: its retransmission for the request was lost. An answer after a gap in the identifications now repeats the request. |
| Expecting one identification for each segment | 836 needless request packets in a run without loss. The host gives all segments of a large packet the same one. |
| Keeping the small window after any large segment | The CUBIC stall of 9.4 s above. The segment was a host's copy from before the pause, whose ACK is again an RTT sample. Only segments from after the answer keep the window now. |
| The request for a guest that has not timed out | After a freeze, CUBIC answered it too, and then waited 2.4 s behind the small window. |
| One segment after each resampling that follows any lost packet | A cut's own losses counted, so "lost flight after a slow path" took 1,050 ms instead of 916. |

## A SACK that arrives too early

"Lost flight without ICMP" stalled for 5.3 or 9.0 s in 3 of 120 runs on a loaded machine. The SACK followed the requested retransmission by 0.2 ms. RACK ignores the delivery of a retransmission within the connection's minimum round trip, so the guest marked nothing as lost, and sent nothing for four SACKs. The fallback's window then let it send a full segment at the low rate. A delay of 1 ms on the path before the pause reproduces it, as would a move to a nearer host.

| 30 runs with that delay | Stall |
| --- | --- |
| Before | 5.3 s in 21 runs, and 0.8 to 1.5 s in the others |
| The SACK waits for the earlier minimum round trip and 2 ms | 0.5 to 1.2 s |
| It also covers the further segments that arrive meanwhile | At most 0.9 s |

The runs at 20% loss above precede this change.

## What remains

- BBR without SACK, and an idle BBR guest. The small window would bound both, at CUBIC's cost.
- Four of 32,000 BBR cases at 20% loss, over ten runs of the last drafts, stalled for 7.8 to 8.5 s. Two were idle guests that retransmitted just after the request, which by Linux's source erases the gain from the D-SACKs. The other two show no pacing delay in the captures, and are not traced.
- A stepped clock after a loss was not staged. A guest that has not timed out by its answer gets only a window of one segment.

## The metric

Linux takes TSval from the socket's next departure time, so a pacing delay is a forward step. A stepped clock and a drained queue are forward steps too. So a step counts only if a bare ACK has the same TSval, and echoes a packet that left at least 20 ms after the step arrived. The first rule used the arrival of that ACK, which [gave false reports](bugs/late-read-reported-as-pacing-delay.md).
