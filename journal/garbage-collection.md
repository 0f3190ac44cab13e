# Garbage collection and the latency's tail

On a gateway with one core, a collection ran during half of the slowest 1% of the messages. `GOMAXPROCS` is 3 there, so two mark workers compete with the loop in the kernel's scheduler. **Collections are now shorter, but each still delays messages.**

All trials had 4 CPUs of a 32-CPU guest at load averages of 30 to 150. Each figure is from one run unless it says otherwise.

## Where the garbage comes from

With 18,750 sessions of the mix, the gateway allocates about 4 MB a second. About two thirds are handshakes, of 75 KB each, and a quarter rings for bytes that wait for an Ack. The profile has no allocation for a message, and a test keeps the record layer so. A handshake's garbage is almost all in `crypto/tls`; the [handoff](tls-records.md) adds about 10 KB.

## A smaller heap

| 5,000 idle sessions | With `tls.Conn` | Without |
| --- | --- | --- |
| Live heap, MB | 54 | 29 |
| Objects | 163,000 | 76,000 |
| CPU time of a mark, mean of ten, ms | 22 | 13 |

A session is now 3.7 KiB: 1.5 for two ciphers, which have no pointers, 0.7 for TCP, 0.6 for the relay, and 0.4 for the leg. In the mix, rings add 40 MB to 71. Most hold downloads that their clients have not acknowledged yet, so earlier Acks would free them.

The guess was that this alone would shorten the tail. It does not change the share of time in collections: at a fixed percentage, half of the heap is collected twice as often.

## The heap's growth

| Rule | `memory`, KiB a session | Growth between collections in the mix, from 111 MB |
| --- | --- | --- |
| 100%, and 40% from 32 MiB on, as before | 14.5 | 44 MB |
| Always 100% | Not run; at least 14.5 | 111 MB |
| **80% of what exceeds 16 MiB, and at least 12 MiB** | 11.3 to 12.0 | 75 MB, by calculation |

The first rule was not monotonic: 31 MiB could grow to 62, and 33 MiB to 46. The 16 MiB stand for fixed buffers and pooled rings, which cost a mark nothing. 80% is the most at which a large gateway's idle session, with its socket, stays near 11 KiB. A percentage that rises with the heap would do more for the tail, since the share of delayed messages grows with the session count. It was rejected, because the `memory` row would then flatter large gateways.

## Keeping the collector off the loop's core

One gateway with 7,500 sessions of the mix and moderation of 250 µs took turns of 1.2 s, with about 8,400 messages each. These are medians of eight turns.

| Turn | Messages above 5 ms | Maximum, ms | Mark, ms of wall time |
| --- | --- | --- | --- |
| No collection | 74 | 10 | |
| One forced collection | 327 | 28 | 31 to 51 |
| The same with `GOMAXPROCS` lowered to 1 | 209 | 13 | 64 to 102 |

With one processor, the runtime marks only while the loop is idle, or for a quarter of the time. That halves the harm. It is not kept: the gateway would have to start every collection itself, `runtime.GC` then took 3 s to finish its sweep, and for that time handshakes and heartbeats would wait for the loop's processor. That delay also spoiled the turns that were to try two processors and a scheduler slice of 100 µs, so those have no result.

Lowering the priority of all threads but the loops' was only reasoned about. Without privileges it cannot be undone, and it would starve heartbeats under overload.

Two earlier series were void. With 18,750 sessions the peers saturated their three CPUs. In the next, every host agent ran the forced collection too.

**Remaining distance.** A collection delays about 250 messages beyond 5 ms at 7,500 sessions, which is 0.2% of those between two collections. That share grows with the session count, and by extrapolation reaches 1% near 40,000 sessions on one core.
