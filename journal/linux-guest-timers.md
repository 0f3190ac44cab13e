# A Linux guest's own timers after a pause

## Problem

One of 13,678 stalls in the hour's soak broke P1 ([independent-check.md](independent-check.md)). The record shows more than the report did. The guest had read the whole request and its FIN 33 ms after the resume. The client got exactly one read, 22 ms after the resume, then nothing for 12.7 s, and then the rest within 142 ms. Other sessions of that VM worked throughout.

The guess was a retransmission timeout, inflated by the pause, and a lost segment. It was wrong about the loss.

## Diagnosis

The stress ran echo sessions on 10 `linux` VMs, with messages of up to 20 KB every 40 ms, a network delay of 2 ms and pauses of 3.4 s. It ran `ss -ti` in the guest for each session that was silent for 0.9 s after a resume. Of 2,401 pairs of session and pause, 14 stalled for over 2 s. Two runs with replays and no delay (2,996 pairs) had none, and neither had a run that aimed one burst at each pause (1,027).

The 10 sockets that were examined looked alike: nothing unacknowledged, up to 555 KB unsent, a window of over 260 KB, and the last transmission at the resume. Nothing was lost. The guest waited for its **pacing timer**, because the test kernel's default congestion control is BBR.

1. BBR keeps the highest delivery rate of the last 10 round trips, and ignores lower samples while the application limits the rate. After 10 such round trips, the next other sample replaces the estimate.
2. If that sample is the ACK for N segments that a pause delayed, the estimate is N segments per pause.
3. Linux sends its next burst at once, and sets the time of the following transmission from the burst's size and that rate. Later ACKs correct the rate, but not that time.

These steps are from the kernel's algorithm; the experiment below stages them. The same sockets also had a retransmission timeout of 3.8 s, from an ACK that the new host had buffered during the pause.

`engine.TestLinuxGuestIsNotPacedByAPause` drives one connection into that state. The time from the resume to the end of a 55 KB reply, after a pause of 3.4 s, in one run each:

| Segments unacknowledged | BBR before | BBR after | CUBIC before | CUBIC after |
| --- | --- | --- | --- | --- |
| 1 | 4.25 s | 252 ms | about 1 ms | 230 ms |
| 1, and an ACK from before the pause arrives first, as from the host's buffer | 10.15 s | the host drops that ACK | | |
| 3 (with the first threshold, below) | 1.88 s | 229 ms | about 1 ms | 226 ms |
| 20 | 198 ms | 135 ms | 0.5 ms | 0.4 ms |

The staging does not always succeed: the second row stalled in 2 of 4 connections with one segment, and in none of 4 with two. The tests in `internal/gateway/tcp` and `internal/gateway/tcp/restart` are deterministic.

**Whether the soak's stall was this one is not proven**, since the soak has no capture or socket state. It matches in every recorded respect: a single burst, silence that two further resumes did not end, all input read, and a length of the same order.

## Options

| Option | Result |
| --- | --- |
| More ACKs, SACKs or window updates after the burst | Reasoned: nothing that a peer sends moves the pacing time. The soak's two further resumes had no effect. |
| SACK the data under an old acknowledgment number, for which Linux takes no sample | Reasoned: Linux refuses a block that starts at SND.UNA, so the first segment always gives a sample. |
| Partial ACKs that cause tiny retransmissions, and so a fresh sample | Reasoned: needs three segments, and one segment is the worst case. |
| Deliver ACKs to the frozen namespace | Would fix only the stand-in. A real VM does not run. |
| Close the windows before the pause | The agent learns of a pause when the VM has stopped. |
| A first window of one segment | Chosen for large N. The delay is then about the pause divided by N. |
| A first window of 32 bytes | Chosen for small N. Linux fills it only at its persist timer, so it costs one retransmission timeout, with CUBIC too: the gateway cannot tell the algorithm. |

The small window first applied above 200 ms of pause per segment. It is now 750 ms, so that a blackout of 300 ms never pays for it.

The window works only with these parts. They were not measured one by one.

- **The first ACK must be the gateway's current one.** The host drops a buffer that is older than 200 ms if the guest emitted packets during the pause. A guest that was really stopped keeps its buffer.
- **It must cover all data.** A second ACK, for data that was never retransmitted, is an RTT sample of the whole pause, and the persist timer would take that long. The host sends the TAP queue before it announces the resume.
- **It must echo a current timestamp**, or the timeout stays long. A probe with an old sequence number obtains one, for one round trip. It has a byte of payload, because Linux answers only one empty unacceptable segment in 500 ms. Interactive sessions whose guest retransmitted get the probe too.
- **Later packets acknowledge one byte less**, because each current ACK restarts the persist timer.
- **The window opens to one segment after 1 s**, for stacks with a longer persist timer. It shrinks again with the client's next data if the guest is still idle.
- **The end of a burst is acknowledged at once.** A delayed ACK left exactly one segment unacknowledged for 40 ms after a reply.

## Stress, before and after

The runs used 8 CPUs that other work shared, with the traffic and delay above. The first two pairs ran one after the other, and in the others old and new ran at the same time. A case is one session at one pause, and its figure is the longest silence in the 2.5 s after the resume.

| Sessions, pause | Build | Cases | Median | Over 200 ms | Over 1 s | Over 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| 200, 3.4 s | old | 2,186 | 39 ms | 6 | 6 | 6 |
| | new | 2,259 | 53 ms | 147 | 0 | 0 |
| 200, 3.4 s | old | 2,215 | 64 ms | 20 | 16 | 14 |
| | new | 2,198 | 42 ms | 110 | 0 | 0 |
| 80, 3.4 s, first threshold | old | 1,147 | 37 ms | 1 | 1 | 1 |
| | new | 1,150 | 39 ms | 177 | 0 | 0 |
| 80, 6.3 s | old | 686 | 87 ms | 19 | 1 | 0 |
| | new | 676 | 87 ms | 103 | 0 | 0 |
| 80, 6.3 s | old | 708 | 34 ms | 0 | 0 | 0 |
| | new | 677 | 74 ms | 85 | 0 | 0 |
| 140, 3.4 s, saturated | old | 1,495 | 245 ms | 906 | 1 | 0 |
| | new | 1,497 | 253 ms | 900 | 47 | 0 |
| 140, 3.4 s, replays, saturated | old | 1,473 | 391 ms | 1,171 | 101 | 10 |
| | new | 1,478 | 390 ms | 1,131 | 123 | 38 |
| 200, 3.4 s, first draft, saturated | old | 1,647 | 359 ms | 1,196 | 122 | 1 |
| | new | 1,697 | 434 ms | 1,270 | 136 | 6 |

Without saturation, stalls over 2 s fell from 21 in 6,942 cases to none in 6,960, and the longest new one was 810 ms. The cost is that 5 to 15% of these busy sessions now wait over 200 ms after a pause of seconds. On saturated CPUs, with round trips of 100 to 400 ms, the new build has more long stalls: the probe and the small window add two round trips and a retransmission timeout that the load has raised.

## The remaining cases, staged

That first version left cases that were only reasoned about. All of them were real. The test now holds the guest's packets in a queue during the pause, and stages the unacknowledged segment with a window that the path rewrites, so that it works with both engines. The pause is 5 s and one segment is unacknowledged. The staging fails in some runs, which then take milliseconds.

| Case | `native` before, 4 runs | `netstack` before, 4 runs | After, longest of 8 runs for each engine |
| --- | --- | --- | --- |
| The plain case | 0.26 to 0.27 s | 4.9 to 5.0 s in 3 | 0.35 s |
| A pause of 9 s | 0.29 to 0.32 s | 8.8 to 11.0 s in 3 | 0.29 s |
| The guest writes 1.5 s after the resume | 15.5 s in 3 | 13.9 s in 3 | 0.30 s |
| The engine does not know of the pause | 12.9 to 13.0 s | 5.0 to 5.2 s in 3 | 0.32 s |
| It reads the queue after the resume | 12.9 s in 3 | 5.0 to 5.2 s | 0.31 s |
| No timestamps | 12.0 s in 3 | 5.0 s in 1 | 0.34 s |
| CUBIC without timestamps | 1 ms | 2 to 47 ms | 0.30 s |

### Is there a simpler mechanism?

These were reasoned from `tcp_rate.c`, `tcp_bbr.c` and `tcp_input.c`, and not tried.

| Option | Why not |
| --- | --- |
| No sample | Linux takes none after SACK reneging, which needs a SACKed first segment, or if the interval is below the minimum RTT. A peer can cause neither. |
| An application-limited sample | The mark is set when the segment is sent. |
| Inflate the sample with D-SACKs | They count as delivered only up to the number of retransmissions. |
| Acknowledge before the freeze | The guest can always send between the last ACK and the freeze. With QEMU the agent learns of the pause afterwards. |
| A fresh sample from retransmissions | It needs three transmissions after the resume. Only a window below one segment splits a single segment, and the guest still has to wait for its timer. |
| Rewrite windows in the host agent | It sees every ACK, but not the handshake's window scale or the data before the pause. Those, and the state of an idle guest, would have to travel in each handoff, which a QEMU migration does not have. |

So the window stays. It moved into `internal/gateway/tcp/restart`, which both engines use, with these changes:

- **Idle guests.** The small window stays until the guest sends, or for a minute. Its timeout of 1 s served stacks whose persist timer takes seconds, so only a guest with Linux's order of SYN-ACK options, and with a first timeout of at most 700 ms, gets it now.
- **An unknown pause.** Bulk data whose timestamp is 200 ms older than expected causes a probe, and so does any timeout of bulk data. The answer follows the whole queue. The pause's length comes from the guest's timestamps.
- **A late queue.** A resume within whose pause, or the 200 ms before, bulk data arrived begins with a probe. If the answer's timestamp is not current, it may be a delayed ACK from the queue, and a second probe follows. A guest whose clock was stopped therefore pays two round trips on such a connection.
- **No timestamps.** The first ACK cannot reset the guest's backed-off timeout, which is also its persist timer. ICMP "network unreachable" does (RFC 6069), and makes the guest retransmit. Only that confirmation leads to the small window, so a firewall cannot turn it into a long stall.
- **The host** drops its buffer if the guest has sent, whatever its age, and any buffer older than 200 ms, for stepped clocks.

### What went wrong

- The idle case still took 15.5 s with all of that. A trace showed that the unacknowledged segment did not follow a full one: the window had cut 100 bytes from the burst before it. The first fix counted one segment's size beyond the last full segment as bulk data. That cost the benchmark's 8 s cell a p99 of 240 ms instead of about 12, because small messages follow the large echo of each resume. Such data must now also come within 200 ms, or follow a segment that filled the window. Only the row "final" of the stress below has that correction.
- The stress with loss found a `netstack` session that stayed silent. Its probe was lost, and the timer for the repeat had expired while the loop's clock was still before the deadline. The engine now has a timer wheel on that clock.
- A download to a slow reader stopped for good in a workload with reordering. The gVisor guest had sent beyond the window, the guard took that data as received and the guest's one-byte window probes as retransmissions, and gVisor never fills a small window while it has data outstanding. The guard now ignores both. The small window, which had no end in that draft, has one.
- The test failed on two CPUs under the race detector. Its 18 cases used 50 s of CPU time there, and stalls reached 2 to 12 s. By the code, a round trip above 300 ms outlasts the probes, and an inflated timeout excludes the small window; no trace confirms that. With staggered transfers and a slower poll during the pause it uses 9 s, and the longest stall was 0.63 s. So the limit does not hold without CPU time.

### Stress, first and second version

Six VMs, pauses of 3.4 s, both versions at the same time on three CPUs each, one run for each row. The second network also has 1% loss, 5% duplicates and 2% reordering.

| Engine, network | Version | Cases | Median | Over 200 ms | Over 500 ms | Longest |
| --- | --- | --- | --- | --- | --- | --- |
| `native`, 2 ms | first | 596 | 23 ms | 13 | 0 | 267 ms |
| | second | 598 | 24 ms | 32 | 0 | 289 ms |
| `netstack`, 2 ms | first | 608 | 20 ms | 0 | 0 | 88 ms |
| | second, before the timer wheel | 588 | 28 ms | 21 | 0 | 260 ms |
| `native`, lossy | first | 1,188 | 32 ms | 110 | 0 | 304 ms |
| | second | 1,194 | 37 ms | 187 | 0 | 432 ms |
| `native`, lossy | first | 1,183 | 40 ms | 130 | 0 | 317 ms |
| | second, final | 1,185 | 36 ms | 203 | 0 | 307 ms |
| `netstack`, lossy | first | 1,127 | 72 ms | 121 | 33 | 1,282 ms |
| | second, before the timer wheel | 1,210 | 90 ms | 215 | 4 | over 2,500 ms |
| `netstack`, lossy | first | 1,183 | 57 ms | 136 | 37 | 1,020 ms |
| | second | 1,169 | 66 ms | 272 | 7 | 673 ms |

These runs are too short to meet the pacing stall, so they show only the cost: 1.6 to 2.5 times as many busy sessions wait for one timeout. Saturated CPUs were not measured again.

## Not covered

`docs/guarantees.md` of fc94469 has the conditions that remained; they are reasoned, apart from the saturated CPUs. No guest with a stepped clock, and no other operating system, was tested.

## A tail loss probe is not a timeout

The fifth soak had four stalls of 2.8 s, on two VMs. Each VM's host had been frozen for 2 s a few seconds earlier. The recorded sockets had a round trip of 224 to 261 ms, a timeout of 2.2 s, a window of 32 bytes and data waiting.

The late ACK after the freeze was one sample of about 1.8 s. That makes the smoothed round trip an eighth of it, and the timeout nine eighths. In the next pause the guest sent a tail loss probe after two round trips, which the guard took for a timeout of about 500 ms. So it offered the small window, which Linux fills only at its real timeout. This hit every congestion control.

A first retransmission later than 300 ms now counts as a short timeout only if a second follows within 1.4 s. Otherwise the guest gets a window of one segment. The cases "after a freeze" of `TestLinuxGuestIsNotPacedByAPause` reproduce it. In one run with each engine, they stalled for 2.40 to 2.44 s before, and afterwards for 2 ms with CUBIC and 0.43 s with BBR. Our first attempt delayed the guest's data instead of the ACK, which gave the guest no long sample.

Widening the window after a second was rejected by reasoning, since it brings back the stall of idle BBR guests. A review found what the change costs, by arithmetic. A BBR guest with a timeout of over 1.4 s has no protection in a long pause any more, where the small window had cost it that timeout and about 0.5 s. Neither has one that sends no tail loss probe and retransmits only once in a pause of 1.5 to 2.1 s. Those pacing stalls need an unlucky sample and BBR, whereas the small window's stall was certain. A guest without timestamps is not helped.

## Third version: hold only the ACK

Everything above describes the guard of fc94469. It had four faults:

- A VM that left a host after a cut of 3.5, 15 or 60 s stalled for 3, 12 and 48 s. The guest's timer had backed off, and nothing made it retransmit.
- With messages of 4 KB, 14% of the stalls waited for the 32-byte window.
- A QEMU guest with a stepped clock got no protection, because its first packet is a tail loss probe with new data, not a retransmission.
- Guests with a stopped clock lost two round trips on connections with recent bulk data.

We read `tcp_rate.c`, `tcp_bbr.c`, `tcp_input.c` and `tcp_output.c` of Linux 6.1 again, hoping to delete the small window. It stays: the first segment always gives a sample, and a repair through tiny retransmissions needs a trigger that a single segment behind an ICMP filter lacks (reasoned). But the reading gave three facts that the guard had not used.

| Fact | Use |
| --- | --- |
| Linux takes the data of a packet with an old acknowledgment number, and no sample. | Only the ACK waits for the probe. Data flows at once, and even [during the pause](resume-preload.md). |
| A flight that includes the start of a write is application-limited. | The limits apply only if the guest's SND.UNA lies inside a write. The guard had applied them to any full segment. |
| The probe's answer has the guest's SND.NXT. | A value above RCV.NXT proves a loss, so ICMP errors (RFC 6069) are sent on evidence. A socket with `IP_RECVERR` would report them as an error. |

Two rules became measurements. The small window is chosen if the shortest interval between two of the guest's timers is below the pacing delay that it prevents. And the IP identification tells the guest's retransmissions from the host's copies, which could otherwise confirm a reverted backoff falsely. The result is one state machine inside `internal/gateway/tcp` with three phases instead of five. It is not shorter: about 600 lines against 445, with the outage case added.

### Ending a backoff

| Option | Verdict |
| --- | --- |
| Duplicate ACKs, D-SACKs or window changes | Reasoned: after a timeout the window is one segment and it is in flight. Nothing marks it lost again. |
| A false SACK, so that the guest assumes reneging | Reasoned: needs two segments outstanding. |
| ICMP errors | Chosen. Works after an agent's crash, but only for Linux, and not behind a filter that drops related ICMP. |
| The agent's copies in the handoff | Chosen. Works for any guest, but only if the agent ran. The destination sends them at the gateway's first packet, so that the ACK is still held. |
| The copies in a QEMU offer | Rejected: the guest runs on for minutes, so sequence numbers can wrap, and the offer is stored on disk. |
| The copies through the tunnel at QEMU's stop | Chosen. They wait in the destination's buffer, for at most 1.5 s. |

An idle connection needs a probe, because a guest that sent into a cut looks idle. That is three packets instead of one. It is skipped if the VM was heard in the 200 ms before its pause, which covers every hot VM. We also tried to omit its ACK. With 1,500 sessions on a netstack VM and saturated cores, omitting it changed their median stall from 33, 30 and 28 ms to 26, 31 and 21, which is within the noise. It also broke P3 in `qemu.TestGuest`: only that ACK tells the destination of an idle connection that opened after the offer. It was reverted.

### Results

Times are in ms. The benchmark's rows are the range of three runs. Those with one gateway ran as six clusters at once on 8 cores, and those with sixteen on shared cores at a load average above 100, so all are inflated. fc94469 was not run with sixteen.

| Case | fc94469 | Now | Now, 16 gateways |
| --- | --- | --- | --- |
| `cut_off_host_15s`, longest stall of a stream | 11,503-11,728 | 13-51 | 18-44 |
| `agent_outage_15s`, where the TAP queue keeps the packets | 13-76 | 12-48 | 6-23 |
| `multi_segment`, p99 over the four guests | 277-458 | 82-282 | 161-615 |
| Its maximum | 281-459 | 83-286 | 161-649 |
| QEMU, cut or agent down for 8 s | 5,669; 5,716 | 65-170 | |
| QEMU, BBR, a window of 4 segments, a step of 8 s; the same without timestamps | 3,683; 3,528 | 602-1,072; 899-1,789 | |
| gVisor guest, cut of 8.5 s, one run | 5,023 | Below 10 | |
| The pacing test, with its transfers at once on two CPUs under the race detector: the earlier cases; those with a cut | Up to 12,000 before 10d1c4c | Up to 548; 1,002 | |

**The goal of 50 ms for `multi_segment` is missed.** Runs by themselves had a p99 of 65 to 118 ms. The stall includes the echo of the pause's backlog, 5.4 MB in each direction. In a capture, the slowest session's first data waited 32 ms behind the other sessions' turns, and its ACK then waited behind them again. A session that is caught inside a write still pays for the small window. Without timestamps that now takes about 500 to 660 ms instead of 340, because the guest's timeout is measured first.

### What went wrong

- **Idle time counted as an outage.** After a pause with a stopped clock, a pushed message looked as old as the gap before it, and its ACK waited for the guest's timer. A fifth of `storm.yaml` had maxima of 367 to 599 ms instead of 66 to 129. The outage now starts at the flight's first segment.
- **Window updates restarted the persist timer** every 500 ms, so some of 1,000 downloads never filled the small window and stalled for 6 to 10 s. Only the ACKs of the first 100 ms are exact now, and a closed window is never reopened as a small one.
- **The held ACK was up to 32 KiB old.** Netfilter passes a packet whose ACK is over 66,000 bytes behind the guest's SND.NXT, but does not track its data. The guest's answer is then invalid, and so is every ACK for it. The independent check saw a stall of 4 s behind such a firewall. We reproduced the invalid packets, not the stall. Where no safe old number exists, data now waits one round trip.
- **ICMP alone made BBR worse.** With a lost second flight, the retransmission's ACK was the bad sample, and the reply took 13.6 s. Two retransmissions of 32 bytes come first now, which Linux sends without a timer: 0.16 s.
- gVisor never cuts a retransmission to the window, which cost it 500 ms. Its IP identification of 0 now excludes it.
- The QEMU tests first passed on fc94469. The outage ended just at a retransmission, and `cwnd lock` has no effect until a connection to that peer has ended.

### What that version left

| Case | Evidence |
| --- | --- |
| No copy reaches the destination (the agent was down under QEMU or with a full TAP queue, or QEMU's stop was missed or lasted over 1.5 s), and the guest drops or ignores ICMP | Measured with a full queue: it waits for its own timer. We found no packet that helps. |
| BBR, no timestamps, ICMP dropped, a running clock, and one or a few segments of a write's second flight unacknowledged | Staged: 13.8 s after 8 s. Its backoff cannot be reset, so its persist timer cannot be used. |
| BBR in that flight, with a timeout of seconds from an earlier freeze | Reasoned. Both windows cost more than 2 s. |
| BBR and a stepped clock, with an ACK that waits in the guest's receive ring at the stop | Reasoned: no node can withdraw it. It probably caused one stall of 2.8 s in a draft of the QEMU test, at a load average of 190. |

## Fourth version: SACK blocks instead of the guest's timers

Every earlier repair ended in a wait for the guest's persist or retransmission timer, so each needed a way to shorten that timer. We read Linux 6.12 for a way to make a guest send without one, and tested against 7.3.

| Fact | Use |
| --- | --- |
| A D-SACK counts as one delivered packet, but frees no segment, so it gives no rate sample. BBR raises its congestion window to 4 at any delivery. | A guest that has timed out sends a further segment, at its old rate. The third version had dismissed D-SACKs, because they mark nothing as lost. |
| The SACK for that segment is the low sample. It also resets the two times from which the next sample starts, and RACK marks the earlier data as lost. | That ACK leaves a gap of one byte and a window of 32, so the only transmission at the low rate has one byte. |
| The most recently sent segment of an ACK determines its sample. | The ACK for that byte is a sample of one round trip. |

The request must name the guest's exact SND.UNA, so it follows a retransmission timeout. A probe follows it, whose answer shows that no segment is coming. A timer would not do: a segment that crossed the small window's ACK would end that window.

Times are in ms, from single runs of the staged test, with an outage of 8 s unless noted.

| Case | Before | After |
| --- | --- | --- |
| BBR, neither timestamps nor ICMP, 1 to 4 segments | 13,805 with one | 8-10 |
| The same after a cut, with a host's copy | 13,805 | 2-1,022 |
| BBR with a timeout of about 2 s from an earlier freeze | 1,920 | 9 |
| BBR with default options, a pause of 5 s | About 300 | 8 |
| BBR, 1 to 20 segments lost in a cut, no copy, no ICMP | 5,265 with four | 502-1,047 |
| CUBIC in that cut | Not run | 5,083-5,394 |
| CUBIC, neither timestamps nor ICMP | Not run | 1,001 |

**This adds a mechanism, of about 170 lines.** We wanted it to replace the small window and the measurement of the guest's timeout. But it needs SACK and a further segment, and guests without them would have lost the protection that they have.

### What failed

| Attempt | Result |
| --- | --- |
| The request only after the second of measurement, and a gap of 32 bytes | 1,525 ms, of which 525 were the pacing of those bytes |
| The D-SACK alone, for lost data | BBR sent it at once, and then paced for 5 to 13 s. |
| A false SACK for CUBIC's lost data, so that F-RTO undoes the timeout | CUBIC sent everything except its first segment, also with 39 later ones acknowledged. The undo leaves that segment marked as retransmitted, and `tcp_mark_skb_lost` clears that mark only on a segment that was already lost. It took 5.4 s, as without the SACK. |
| Leaving an idle guest's last byte unacknowledged until it writes again | Rejected by reasoning: see the second proof below. |

### A fault that this version added

The independent check found stalls of 2.4 and 2.1 s after a second pause, in 2 of 24 clusters. The pause had begun while the guest had a window of 32 bytes with data beyond it. Linux then sends its bare ACKs at the window's edge, below RCV.NXT, and the gateway took none of them for an answer until its eight probes had run out. The D-SACK of the probe now identifies the answer.

Staged with a Linux guest, second pauses of 25 ms and 3.4 s stalled for 3.1 and 5.4 s before, and for 0.27 and 0.28 s now. Without timestamps, 3.4 s take 1.6 s and **9 s still take 2.9 s**. By reading, the ICMP errors then quote a SND.UNA from before the SACK.

### Faults in the third version

A capture of `smaller_mtu` showed that data lost just after a resume counted as lost in the outage. Such a guest has no backoff for ICMP to revert, and the small window withheld the SACKs, so it waited for a timeout. The ACK for its retransmission was then one byte short, as meant for the persist timer, which cost a second and doubled timeout. SACKs now pass once the guest has sent after its answer, and new data gets an exact ACK.

With four QEMU tests on four cores, one of eight stepped clocks stalled for 2.9 s. The pause had lost the last ACK, and the guest ran its expired timers more than 20 ms after its answer, by when the gateway had concluded that nothing was outstanding. It now waits 400 ms if the guest's last segment was full and it had a window for more, since such a guest would have sent with that ACK. Other guests still get 20 ms, and so does one for which a client's data is held. The first version lacked that exception and counted nearly full segments, which stalled `smaller_mtu`'s messages of 4,096 bytes for 440 ms with 16 gateways. Twelve further stepped clocks, with six tests on five cores, stalled for 294 to 523 ms.

Under QEMU, the source's copies expired at the destination in a blackout of over 1.5 s. The source now repeats them until the pause ends.

### What no gateway can repair

These follow from Linux's source. They hold for any gateway and agent that change nothing inside the guest.

**One lost segment, without a copy or ICMP.** Let the source's agent be down while the guest sends its last segment, and let QEMU migrate the guest. The bytes then exist only in its socket. Linux retransmits from its timers, from two ICMP handlers, and from `tcp_xmit_retransmit_queue`, which skips a segment that is marked as retransmitted. A TCP packet clears that mark in two ways. RACK needs the delivery of a segment that was sent later, and there is none. A D-SACK must cover the segment, and blocks that start at SND.UNA are refused. The timer is moved only by the delivery of a segment, and an ACK for any part of this one would lose bytes. So P1's "no gaps" and its 2 s conflict here, and we keep the bytes.

**An idle BBR guest with a backoff that nothing resets.** Its last, short segment is unacknowledged after the pause, and it writes again a moment after the resume. There are three answers:

1. Acknowledge it with a window of at least one segment. The next segment is paced at one per pause.
2. Acknowledge it with a smaller window. New data waits for the persist timer, which has the backoff. Only an RTT sample or ICMP resets that, and without timestamps a retransmitted segment gives no sample.
3. Do not acknowledge all of it. A guest with Nagle's algorithm then holds its next small write, and sends nothing that tells it from an idle one.

We chose the first, which harms only BBR with an expired estimate. Staged, a write 2 s after the resume took 3.7 and 4.7 s.

**An ACK in the receive ring at a step of the clock.** The guest takes the low sample and sends its burst before it reads any later packet. No node knew of the stop when it delivered that ACK.

Two neighbors of these cases are not proved, only unsolved. CUBIC with several lost segments might be made to re-arm its timer through RACK's reordering timer; that needs the boundaries of segments that we never saw, and we did not try it. BBR without SACK, timestamps and ICMP could be made to split a second unacknowledged segment.
