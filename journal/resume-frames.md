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

The second of three consecutive migrations in another profiled run stalled for 5.3 s, with the gateway, the agent, the guest and the generator each busy for about 4 s. Its cause is unknown.
