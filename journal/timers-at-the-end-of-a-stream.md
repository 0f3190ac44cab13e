# Timers at the end of a stream

## Problem

Three short timers guessed how a stream had ended, and each guess lost data in plain use.

| Timer | Loss |
| --- | --- |
| `forward` ended a reset connection's session after its upload had been blocked for 4 s | The end of a message of 100 kB in a pause of 9 s |
| A gateway reset a published client that wrote, 10 s after the guest's reset | The end of 300 kB for a remote client that read 2 kB/s |
| `connect` sent a FIN after 5 s of idle stdin | A guest without D-SACK read EOF after 0 of 5 bytes |

The first had been 0.5 s before. A longer value only moves the loss, because a slow reader and a stopped one send the same packets.

## Rule

Only the client timeout discards acknowledged bytes whose reader cannot be observed, and no default timer sends a FIN.

**`forward`.** The first prototype only raised the 4 s to 10 minutes. That left two faults. A connection that was reset while its session was still opening lost its request at once. And nothing read the download meanwhile, so a guest that writes before it reads would have blocked for the whole timeout. The wait now starts when the poll finds the reset, and the download is discarded. A connection without any byte still ends at once.

A program that retries during a pause now leaves a session for each attempt. Dropping the oldest would lose bytes again, and refusing new connections would fail requests that only had to wait. At 64 for one port, new connections stay in the listener's backlog.

**`connect`.** The guess was that the reset would make the guest probe unnecessary. It is the opposite: the protocol reports the guest's acknowledgments only after a FIN, so the probe's answer is the only evidence that allows exit status 0 without one. It also keeps the late reply to a Linux guest, which a reset would only turn into an error. An answer that is 2 s late now counts as "may read", so 5 s of negative answers include one to a probe that followed the last byte. An explicit `--half-close-timeout` and a terminal still send EOF: there the user states that the input is over.

**Published clients.** Every remote one gets the client timeout. A client on the gateway's machine keeps the 10 s, since `sock_diag` shows its reads.

## Left

After a client's reset, the gateway still gives a running guest 2 s to take more of the bytes that it holds. A direct connection discards those bytes at once. macOS and Windows discard a reset socket's unread input themselves.
