# A stream that outlives its connection

## Problem

A shell survived its VM's migration and then died of something more common. In a trial, 0 of 5 ssh sessions survived a new laptop address, and tmux did not survive a sleep of 14 minutes, because its clock made it "not idle".

Frames had no offsets, and neither end kept what it had given to TLS. So both ends worked to keep one kernel socket alive: a capped retransmission timeout, keepalives, and ACKs that the gateway injected through a raw socket. When the socket died anyway, the client guessed why, from the wall clock and from samples of its NAT's addresses. Five known issues were errors of those guesses.

## Where the sent bytes live

| Option | Judgment |
| --- | --- |
| A wrapper around the client leg with its own replay buffer, as in the prototype | The session stays unchanged, but every downloaded byte is copied once more. The prototype measured 0.98 s per GB without it and 1.14 s with it. The memory budget also could not see the buffer. |
| One ring for the session's backlog and its unconfirmed bytes, with a send cursor | Bulk data already passed through the backlog, so it gets no further copy. Chosen: `stream.Sender`, which the client uses too. |

`Sender.Rewind` first also confirmed the bytes before the peer's offset. That is right for downloads. For uploads it would discard bytes that only the gateway has, which a later failover needs. So only an Ack confirms, and the gateway acknowledges what the guest has.

The first design covered unconfirmed bytes with the 48 KiB of socket queue that need no reservation. A client that acknowledges in TCP and never in frames would then exceed its share. They are now covered in full, by a reservation or by withheld guest window. That creates a stall: with a spent budget the guest's window is 16 KiB, and the client acknowledges only after 256 KiB. So the gateway sends AckRequest when it withholds. The property test's client acknowledges only on request, which makes a missing request a hang.

The design had a 10 s timer for a delayed Ack at each end. Heartbeat frames already mark idleness, so the client answers one with its pending Ack, and the gateway's Ack joins whatever it sends next. Neither end has a timer.

## When to dial

| Option | Judgment |
| --- | --- |
| Each session dials after 2.5 s of silence | A freeze of 1.5 s silences most idle sessions, whose heartbeats are 2 s apart. All of them would start handshakes, and a dead gateway would get 20,000 dials. In an outage, each dial would sit in the SYN backoff of 1, 2 and 4 s. |
| Dial when the gateway answers a verdict query | One datagram for all sessions of a process, four times a second. It costs one more round trip. Chosen. |

A gateway that may be suspected used to withhold its heartbeats, so that clients would ask the witnesses. With reattachment that would make every session dial every 2.5 s for as long as the suspicion lasts. Such sessions now always get Suspected frames instead.

Silence is measured in bytes from the socket, not in frames. Below about 50 kbit/s one TLS record takes longer than 2.5 s, and the session would otherwise replace its connection and replay that record forever. This was found by reasoning.

A changed route is found by connecting a UDP socket every 200 ms, which sends nothing. Netlink would need no timer, but only Linux has it, and the same timer notices a suspend.

## A killed client or a middlebox

Both send the same RST. The choices for the gateway's wait:

| Option | A sleeping laptop behind a NAT that resets | A client killed while offline |
| --- | --- | --- |
| 10 s after every RST, with the socket kept open | Lost: the gateway's heartbeats draw the RST | Released when the laptop returns |
| 10 s, or 12 h if the client was silent before the RST | Kept | 12 h, and the same RST has two meanings |
| 10 s after every RST, and the gateway closes a connection that has not answered for 3 s | Kept, since nothing draws a RST | 12 h. Chosen. |

Open sessions rank above timely resets. The last option also frees the descriptor and the socket's buffers, and needs no injected ACK. For a process that still runs, such as `forward`, an abort during an outage is delivered on a new connection afterwards.

A client must never reset a connection on which the gateway may still count, because that starts the 10 s. It therefore keeps the previous socket open until Attached arrives. If it misses Attached, it gives up the new connection itself, so the gateway applies the 10 s only after the client's first Ack on it. [A later change](end-confirmation.md#a-rst-before-the-first-ack) made the client keep that connection too.

## A killed gateway or a middlebox

The client of a killed gateway used to get `gateway_lost` from the kernel's RST, even without a quorum for a verdict. A refused connection keeps that. But a captive portal refuses everything too, exactly when a laptop has changed networks. So a refusal counts only within 2.5 s of a RST that ended a working connection, and only if the gateway does not answer a datagram either.

## What the tests found

- **A regression of P3.** A gateway on the losing side of a partition still relays. Its clients learn the verdict, and their RST used to reset the guest. Now it started the 10 s. An existing test showed it, and every end of a session now sends End.
- **A signal to `connect`.** It dies by the default action on purpose, so that it cannot relay the EOF of a producer that the same signal has killed. A Go handler runs on another thread, possibly after that EOF. No ordering closes that window, so with a pipe on stdin the guest's reset takes the 10 s.
- **Shared heartbeats hid a loss.** A firewall reset only the gateway's end of an idle session. The datagrams for the client's other sessions kept that one "heard" for up to 30 s, past the 10 s. The gateway now cancels the subscription.
- **A slow network hid the refusal.** The query to the gateway gave up after 1 s, and a dial after 4 s. A client of the independent check needs 1.2 s for each connection, so it learned of a killed gateway only from the verdict, up to 8.6 s late among other faults. That failed one of three runs. Both timeouts are now 4 s.
- **The refusal is still a guess.** A firewall that rejects everything for a second looks like a killed gateway, and ends an active session, as it did before. Waiting for the verdict instead would end that, at the price of 3.4 s for each killed gateway, and of no reset at all without a quorum.
- **An older gateway.** The deleted guesses also reset a session that cannot reattach. With a gateway of 19bcf43, a new address now hangs it, where the old client reset it after 8 s.
- **A RST confirmed an abort.** The client took the end of its connection for the gateway's answer to End. A middlebox's RST at that moment lost the abort, in two of three full test runs and in none of 36 isolated repeats. Accepting only EOF would have cost a handshake for each abort, since the gateway closes with a RST. The gateway now answers End with a Reset frame, and only a result confirms. If the RST discards that frame, the cost is one handshake.

## Cost

300 keystrokes took 301 packets from the client with either version, in three alternating runs. Each has 12 more bytes.

`make bench` with `--runs 1`, three times alternately with 19bcf43, on a 32-core AMD EPYC virtual machine. The third run of the new code had 52 s of CPU steal.

| Row | 19bcf43 | With reattachment |
| --- | --- | --- |
| `session_mix`, µs per message | 48.9, 45.5, 47.4 | 49.9, 49.7, 42.9 |
| `round_trips` per CPU-second | 38,169, 40,747, 40,506 | 43,885, 40,554, 36,276 |
| `bulk_upload`, Gbit/s per core | 7.89, 8.02, 7.74 | 7.14, 7.16, 7.64 |
| `bulk_download`, Gbit/s per core | 6.44, 6.14, 6.82 | 6.36, 6.75, 4.33 |
| `memory`, KiB per session | 17.1, 17.4, 17.1 | 17.9, 17.3, 17.0 |

The medians of `session_mix` differ by 4.9%, which is less than the spread of the runs. Uploads were slower in all three pairs, by 1 to 11%. The gateway does almost nothing new for them, so the cause is not known. The client copies each uploaded byte once more.
