# TLS records in the event loop

A `tls.Conn` was half of a session's live heap and half of its objects. It also copied each byte twice, and never replaced its keys, although AES-GCM allows only 2^24.5 full records for one. The gateway now keeps `crypto/tls` for the handshake and protects the records itself. **That saves a third of a session's memory. Its gain in CPU time is small, and the goals for bulk and the mix are missed.**

## The handoff

The record layer needs three things that `crypto/tls` does not export. Reflection and cipher assembly were ruled out.

| Need | Chosen | Rejected |
| --- | --- | --- |
| The traffic secrets | `KeyLogWriter`, in a copy of the configuration for each connection | One writer with a table by client random, which needs a lock and a cleanup |
| The input behind the client's Finished | `crypto/tls` gets single bytes once the secrets exist, about 64 calls. A valid Finished cannot arrive earlier | Reads that end with each record: admission reads the ClientHello past the transport, which therefore knows no boundary |
| The next sequence number, which depends on session tickets | `crypto/tls` seals one more record, which is never sent. The number that opens it is the answer | Counting tickets, which would silently reuse a nonce if a Go release sent another |

The handoff precedes the Open frame. Keeping the `tls.Conn` until a loop has the socket would have changed fewer signatures, but a KeyUpdate in that time would be invisible. After the handoff, the transport refuses all I/O of `crypto/tls`.

## The records

- A record is decrypted from the read buffer into one buffer of the loop. Only one that spans two reads is copied, into a pooled ring.
- The cipher needs the content type right after the data. So the sealer overwrites the next byte of the stream's ring, and restores it. Only a write's first and last record are copied.
- The gateway updates its key after 2^24 records. It requests the client's update at the same count, because `crypto/tls` starts none. With a limit of 7, the client of 19bcf43 carried `connect_upload` and `connect_download` with every byte right.
- The answer to a KeyUpdate waits for the next output, so requests cannot fill the socket.
- It is stricter than `crypto/tls` about change_cipher_spec after the handshake and about a record without a content type. A fuzz target compares the two otherwise.

**Wrong guess:** small first records looked like a browser's optimization, and the first version sent full ones. A test whose connections break after a few KiB then made no progress, since a client can use only whole records. They grow as in `crypto/tls` again.

**Found in review:** the blocking `Conn` between the handshake and the loop was for one goroutine, unlike the `tls.Conn` that it replaced. A failover sends Deferred frames from a timer while it reads, and a read answers a damaged record with an alert. Both could take the same nonce, or the writer could find no key and panic. A mutex now guards that `Conn`; the loops need none.

## Results

These runs had 4 CPUs of a 32-CPU guest at load averages of 45 to 120, so the gateway also paid for waking its peers. HAProxy's own figures varied by 30%, and by two times in the mix. Ratios to HAProxy 2.6.12 with OpenSSL 3.6.5, alternating:

| Row | 19bcf43 | Now | Goal |
| --- | --- | --- | --- |
| `round_trips` | 2.24, 2.14, 1.98 | 2.76, 2.33, 2.35 | 2.7, missed twice |
| `bulk_upload` | 0.77, 0.98, 0.70 | 0.69, 0.99, 0.77 | 1.3, missed |
| `bulk_download` | 1.01, 0.94, 0.92 | 0.99, 1.05, 0.94 | 1.3, missed |
| `session_mix` with 7,500 sessions, 8 s and moderation of 250 µs | 1.07, 0.87, 1.61 | 0.78, 1.04, 0.79 | 1.2, missed |
| Its p99 in ms, not a ratio | 4.6, 5.6, 4.2 | 6.4, 4.9, 7.6 | |
| `memory` in KiB, against 25.0 with OpenSSL 3.0 | 17.3, 17.6 | 11.3, 11.6, 12.0 | 11.3, missed |

**The mix was worse than 19bcf43's in all three pairs:** 99, 77 and 107 µs a message against 72, 67 and 73. "Now" includes every change since, such as reattachment. So the gateway also alternated with 608cfa8c, which lacks only the records and the collector's rule. It carried 13,900 and 15,500 messages for each second of its process, against 14,900 and 13,600. No difference is resolved, and the cause of the first result is not known. Stalls were not compared.

A later comparison counted events, which noise changes less. It held the same mix with `--hold ovgate`, and ran `perf stat -p` on the gateway for 14 s, in alternating runs. It does not confirm a higher cost in the gateway's process. For each message:

| | 19bcf43 | Now |
| --- | --- | --- |
| Process time, µs | 62, 67, 63 | 58, 66, 57 |
| System calls | 3.10, 2.78, 2.94 | 3.05, 3.01, 2.99 |
| TCP segments, both directions | 1.97, 1.79, 1.82 | 1.93, 1.92, 1.84 |
| UDP datagrams, both directions | 1.74, 1.61, 1.64 | 1.69, 1.68, 1.62 |

Three counts rose in every run, each by about 0.02: `recvfrom`, `ioctl` and delayed ACKs. The client's Ack frames would explain the first and the last. Process time omits some softirq time, which the row includes.

With OpenSSL 3.6.5, HAProxy takes 38.3 KiB a session, which would be a ratio above 3. That is a change of method and no gain. With OpenSSL 3.0, the bulk ratios were 1.07 and 1.43 for 19bcf43, and 1.07 and 1.27 now, in one pair. The records alone gave 14.5 KiB, and the [collector's rule](garbage-collection.md) the rest. `setup_rate` was 0.82 and 0.86 in one pair.

## Profiles and remaining distance

Percent of the gateway's samples, one profile each:

| | Kernel | AES-GCM | Other user space | Of that, the copies of TLS |
| --- | --- | --- | --- | --- |
| Upload with `tls.Conn` | 62 | 19 | 19 | 2.5 |
| Upload now | 61 | 23 | 16 | Below 0.5 |
| Download with `tls.Conn` | 62 | 15 | 22 | 5.6 |
| Download now | 64 | 17 | 19 | Below 0.5 |
| `session_mix` now, 18,750 sessions | 82 | 1 | 17 | Below 1 |

- **Bulk** needs 1.3 to 1.7 times today's rate. With no other user space at all it would gain 1.2 times, and with a cipher three times as fast 1.15. The prototypes' 1.3 included VAES assembly, which Go's library lacks and OpenSSL 3.6 has.
- **The mix** is 41% interrupts, sent and received, and no function of the gateway has 1%. A ratio of 1.2 would take nearly all of user space, so it needs less kernel work.
- **Round trips** were not profiled again.
- **Memory** lacks about 0.3 KiB. The two ciphers take 1.5 KiB, a third of it decryption keys that GCM never uses. Dropping an idle session's ciphers would turn them into garbage at each heartbeat frame, and was not built.

**Failed:** `packet.Parse` had 2.3 to 3.6% of a download, mostly in one copy of a struct, which looked like a stall of store forwarding. Filling the struct in place moved the same 2.5% to the next such copy, in `getConnection`. The likely cause is the previous packet's stores into a ring that has left the cache. The change was reverted.
