# Fewer frames at a resume, and the window after a move

## Problem

With 200 sessions of 64-byte writes, a resume gave the guest up to 1,750 data frames, where fc94469 sent about 200. The [preload](resume-preload.md) sent each write as its own segment, and the agent delivered all of them before the guest ran. After a pause of over 1.5 s, the retransmission repeated each small flight separately.

## Options

| Option | Result |
| --- | --- |
| Merge lost flights | Kept. Alone, a prototype went from 1,708 to 409 frames after 3.5 s: one for the retransmission, and one for the new data. |
| Join the unsent data to them | Kept, for that second frame. Not measured alone. Neither applies in a loss recovery, where each segment can get a SACK. |
| At most 16 preloaded packets | The prototype. It would end the preload's gain on a long path, and counts the packets of one large write, which are one frame. |
| **Preload what the agent delivers in one round trip**, at least 16 transmissions | Kept. A loop with a quarter of the fleet's window preloads 62 at 2 ms, and 312 at 10 ms. The gain on a long path is reasoned. |
| One preloaded segment for each connection | Reasoned: two frames for each session that writes twice. |
| The agent merges segments in its buffer | Reasoned: it keeps the whole preload, but the agent would rewrite packets without knowing the guest's MSS. |

Median data frames to the guest in three alternating runs, on five cores that also ran tests. The capture counts until the last echo, so it includes the writes during the stall.

| Pause | 300 ms | 1 s | 3.5 s | 8 s |
| --- | --- | --- | --- | --- |
| Before | 324, 313, 332 | 1,009, 985, 1,073 | 1,690, 1,714, 1,791 | 1,729, 1,758, 1,753 |
| After | 186, 170, 190 | 281, 228, 267 | 314, 290, 299 | 236, 218, 271 |
| p99 before, ms | 13, 16, 26 | 21, 23, 65 | 29, 25, 94 | 29, 40, 168 |
| p99 after, ms | 29, 12, 20 | 61, 16, 24 | 46, 15, 29 | 42, 22, 94 |

The times follow the other load, and establish no gain. The goal of 240 frames is missed after 3.5 s. The cause was not traced.

## The window after a move

`VM.MoveTo` asked whether the path was quiet just after its own MTU probe, so it almost never reset the window ([older-programs.md](older-programs.md)). It now asks first. A window that grew for one transfer says nothing about a resume of all loops.

The minimum of 64 KiB let 1,024 loops send 64 MiB to one host. Lowering it everywhere was rejected by reasoning: one keystroke would fill a window of 4 KiB, and each would need a probe. So only a move starts from the exact share, and slow start returns to 64 KiB in about four round trips. This has unit tests, and no measurement on such a fleet.

## Hot VMs: a profile, without a change

One run with 18,000 sessions on five busy cores stalled for 1.8 s under `perf`. Shares of the samples during the stall:

| Process | Samples | Largest parts |
| --- | --- | --- |
| Gateway | 1,519 | Writes to clients 26%, `sendmmsg` 14%, page faults of growing send queues 9% |
| Agent | 1,154 | TAP writes with the guest's TCP input 44%, `sendmmsg` 23%, TAP reads 11% |

So padding the last segments can save at most 14% and 23%, and adds about a third to the bytes of a 2 KiB message. With 2,500 sessions, the stall was 346 ms, of which the load generator's core worked for 314. The guest sent 3,407 duplicates beside 6,163 data frames.

Its tail loss probe follows after two round trips and about 2 ms, which is less than the paths' own target delay, so the gateway cannot acknowledge in time. The agent could put the probe into `snoop.Cache` instead of sending it. By reasoning, a real tail loss then costs 50 ms, and a guest that sees no duplicate ACK takes the probe for a repair and reduces its window. Neither variant was built.

## The stall of 5.3 s was two pauses

The second of three consecutive migrations in another profiled run stalled for 5.3 s. That series migrated the VM every 5 s with a pause of 3 s, so each resume had 2 s before the next pause. A message that needed slightly longer also waited for that pause, and the series counted it against the earlier resume.

The same series on four busy cores reproduces it. Replies that arrived in each 250 ms after a resume:

| Longest stall, ms | First 2 s | 2 to 2.25 s | Until 4.75 s | Later |
| --- | --- | --- | --- | --- |
| 1,409 | 7,800 to 15,800, until 1.5 s | 0 | 0 | 0 |
| 5,130 | 3,800 to 10,100 | 51 | 0 | 347 |
| 6,953 | 3,200 to 11,100 | 1,494 | 0 | Over 10,000 |

| Interval between the migrations | Longest stall of each resume, s |
| --- | --- |
| 5 s, three runs | 1.6, 1.8, 4.6, 1.9; 1.5, 5.2, 5.8, 12.9, 7.8, 3.1; 1.4, 5.1, 1.3, 7.0, 2.1 |
| 6 to 9 s, five runs | 1.2 to 2.3, in 15 resumes |

The backlog of one pause then adds to the next, which gives the longer values. The 4.6 s fell into the next pause and were not traced. The scenarios of `make bench` migrate once and have no such error. The stalls above 2 s are real: the cores were shared with other work, and the busiest was occupied for most of each stall.

What else those runs showed, with 18,000 sessions and one gateway:

- A capture of every 256th session has no wasted round trip. A session gets its whole backlog in one frame, the guest answers within 2 ms, and the gateway's ACK follows 50 to 120 ms later. The stall is the wait for that session's turn.
- The guest sends 8,000 to 19,000 tail loss probes among about 75,000 frames. Its TAP queue drops up to 7,000 frames, and it has up to 11,000 timeouts.
- About one D-SACK for each session looked like a spurious retransmission. In the capture, a later message repeats 8 bytes in the same frame.
- The gateway's profile is flat: writes to clients 32%, of which credit frames 6%; reads from them 18%; the guest's segments 16%; `sendmmsg` 11%.

| ACKs yield to sparse connections for | Longest stalls, s | The guest's loss probes, thousands |
| --- | --- | --- |
| 40 ms, one run | 1.2, 2.3, 1.7 | 19, 17, 12 |
| 0 ms, the runs before and after it | 1.4, 1.3, 1.5; 1.5, 2.0, 1.4 | 22, 8, 8; 20, 9, 15 |

That establishes no gain, so the 40 ms stay.
