# The longest stalls at 20% loss

This continues [guest-timers-after-loss.md](guest-timers-after-loss.md), with the same load: 800 published echo sessions on 10 BBR guests, four pauses of 8 s, and loss from 3 s before each to 3 s after it. Figures are from Linux 7.3 on three cores of a shared machine. Each stall of over 1 s was matched to a capture in its guest by its stream offset.

## Causes

| Cause | Seen as | Repair |
| --- | --- | --- |
| The gateway's first segment was lost twice. Its probes repeated only the last one, so the first waited for timeouts of 200, 400 and 500 ms. | 32 of 38 stalls over 1 s in one run had their input arrive that late. | After a SACK or an unanswered probe, a probe repeats the first segment. |
| The agent cleared the echo of the ACK that opened a small window, because its copy had waited over 150 ms. Without a sample the guest kept its timeout of 7 s and its backoff of 5, and the persist timer uses both. | **Three stalls of over 50 s** in 17,600 cases. The two that were read had this cause. | The agent substitutes the guest's newest timestamp, if that is under a second old. |
| In both, the SACK repair had failed first. Data with the held ACK stops the agent's copies of the guest's small retransmission. | By reading | Only a bare ACK stops them. |
| An idle guest retransmitted between the request and the final ACK. Its rate sample then counts none of the D-SACKs. | Stalls of 6.8 and 8.5 s | That guest gets the small window, also if its retransmission crosses the final ACK. |
| The agent's copies are limited to a quarter of the guest's packets, which is less than this loss needs. | Segments that only the guest's timer repaired, after 1.1 and 1.3 s. The credit itself was not observed. | Each SACK earns one copy. |
| The final ACK carried the client's data. The guest replied before the gateway had the retransmission that crossed it. | Two stalls of 9 s in a draft | Data waits until the first repeat of that ACK, which is 20 ms. |
| A second resume, at the path's recovery, held an ACK that equaled the guest's SND.UNA. Its window replaced the small one. | A stall of 17 s in a draft | A held ACK keeps an earlier repair's window. |

The first guess for the gateway's gaps of 1.3 s was the path's pacing after loss. A trace of the sender's timers showed none: `GetMinTimeout` was always zero.

## Results

Times are in s. The runs of the first two rows alternated, and the others followed. A measurement ends at 50 s.

| Build | Median | p99 | p99.9 | Longest | Over 2 s, of 3,200 |
| --- | --- | --- | --- | --- | --- |
| Before | 0.34 to 0.35 | 0.99 to 1.07 | 1.74, 1.48, 1.60 | 50, 50, 8.4 | 3, 1, 1 |
| A draft, without the last two repairs | 0.28 to 0.31 | 0.74 to 0.77 | 1.12, 1.68, 1.15 | 2.2, 9.0, 1.4 | 1, 2, 0 |
| Without the last one | 0.29 to 0.34 | 0.78 to 0.91 | 1.15, 1.20, 1.78 | 17.4, 1.6, 3.7 | 2, 0, 1 |
| Final | 0.29 to 0.32 | 0.70 to 0.79 | 1.21, 1.18, 1.11 | 1.4, 1.3, 1.9 | 0, 0, 0 |
| Only the probe of the first segment, one run | 0.29 | 0.76 | 1.24 | 1.8 | 0 |
| All repairs at 30% loss, one run | 0.38 | 1.15 | 1.73 | 2.1 | 1 |

The other repairs act too rarely for these runs to resolve each one. The crossing is staged in `tcp.TestLostPacketBeforeAPauseDoesNotPaceTheGuest`: BBR's stall after a pause of 5 s fell from 4.7 s to 0.3 s, and CUBIC's rose from 1 ms to 0.23 s. The other rows of the tables ran three times with each build, both at once, and differed only within their spread.

Holding the data until the guest had confirmed the ACK failed: 69 to 90 stalls of 3 to 4 s in each run. Linux echoes no bare ACK beyond a gap in its input, and the held data was that gap.

Five stalls of 1.7 to 1.8 s and one of 3.7 s in one run were lost segments of guests. They were not traced, and the last repair is not known to end them. So the goal of 1.5 s for p99.9 is met in the final runs, but is not safe.

The first staging of the crossing delayed the final ACK until the guest's next timeout. Its echo was then 1.6 s old, and the small window cost 2.7 s. So that window now needs a retransmission within 500 ms of the echo.

## Idle guests, and guests without SACK

**The goal of 0.5 s is missed for both.** An idle guest's only sample is (1 + its D-SACKs) segments for the pause, Linux counts no more D-SACKs than retransmissions, and a window of one segment lets it send one. That is the floor without the small window, and the gateway is at it. Without SACK, the count is 1.

The small window for every flight that has timed out after a loss meets the goal. It takes `r.followsLoss` in place of `r.hasVoidReports()` in `chooseWindow`. It was not chosen, because every CUBIC guest pays for it. Times are in ms.

| Guest | Pause | Now | With that window, one run |
| --- | --- | --- | --- |
| BBR, idle | 1; 8; 15 s | 174; 710; 1,453 | 226; 241; 257 |
| BBR without SACK | 8 s | 6,813 | 377 |
| CUBIC, idle | 1; 8; 15 s | 1 | 221; 217; 219 |
| CUBIC without SACK | 8 s | 1 | 285 |

These were reasoned from Linux's source:

| Option | Why not |
| --- | --- |
| SACK reneging, which discards samples | The ACK that causes it has already given the low one. |
| An ICMP error that splits the segment into two retransmissions | It would help both, but fails a socket with `IP_RECVERR` that has lost nothing. |
| A partial ACK with an old echo, after which only CUBIC sends | It tells the two apart only if the guest has data. It would serve guests without SACK alone. |
| All reports in the final ACK | That ACK could not be repeated, since Linux counts the excess. |
| Remember that another connection of the VM has answered a request | It needs state for each VM, and a busy connection. It is the most promising one. |

## After a cut

An independent check once saw a session continue 1.0 s after a cut, at 20% loss with reordering. This load reproduces it with CUBIC guests, 10% reordering, and four cuts of 4 s that affect 400 sessions. The time until each session's first byte, in one run of each build:

| Build | Median | p99 | Longest |
| --- | --- | --- | --- |
| Before | 0.13 | 0.70 | 1.27 |
| After | 0.18 | 0.70 | 1.44 |

**These repairs do not shorten it.** In the captures, some sessions got their first packet only after 0.5 to 0.7 s, while others of that host were served. That fits a wait for the path's window, whose probes and receipts are lost too, but was not traced inside the gateway. Others got their ICMP errors after 0.3 to 0.7 s, and a retransmission that is then lost waits another 500 ms for the repair's repeat.

### Inside the gateway

A later trace logged each turn after the path's recovery, with three cuts of 3 s on four busy cores. No flow was paced, and the VMs' windows stayed at 1.5 MB with at most 0.6 MB in use. The path's window of 0.7 to 3.5 MB was nearly full at a third to two fifths of the turns, at a round trip of 10 to 35 ms. The 400 sessions have a backlog of about 16 MB by calculation, so many wait in the bulk queue. In the first 500 ms of two recoveries, that queue got 149 and 340 turns, against 1,940 and 2,891 for ACKs and repairs, and 928 and 848 for sparse connections.

Smaller bulk turns should therefore have let each session begin sooner. They did not, in three alternating runs of 1,200 cases:

| A bulk turn's data | p99 until the first byte | Over 0.5 s | p99 of the longest silence |
| --- | --- | --- | --- |
| Up to 128 KiB | 0.66, 0.68, 0.54 | 52, 49, 15 | 1.18, 1.07, 1.13 |
| Up to 12 KiB | 0.78, 0.76, 0.57 | 76, 80, 15 | 1.08, 1.14, 1.13 |

By reasoning, the bulk queue's share is counted in turns, so smaller turns only give it fewer bytes. A larger share of the turns after a recovery was not tried.
