# A split ClientHello made the gateway hold a client's last bytes

## Problem

The first run of `gentrix.yaml` on separate machines left 2,550 of 300,000 sessions open after verification, with every byte delivered but no FIN. A few frames arrived up to 345 s late. With more migrations, the same cause gave stalls of 127 s. That breaks P1, and no test on one machine had shown it.

## Wrong guesses

- The run's clock can step back by 20 µs, so a guest's timer might be lost. The timer code rearms correctly.
- The edge-triggered socket might hold unread data. `ss` showed no receive queue that lasted.

The late frames had no generator lag, so they had been written, and their delays looked like the gap to the session's next message. That pointed at a buffer between the socket and the relay.

## Cause

To keep the buffer of `crypto/tls` small, the gateway hands it one record at a time, and tracks the record boundaries for that. The event loop relied on this: once its own input was used up, it did not ask `crypto/tls` again.

The accept loop reads the ClientHello straight from the socket. On loopback it got all of it, and the tracker started at a boundary. A ClientHello with a post-quantum key share needs two segments at a 1,500-byte MTU. If the second came a moment later, the tracker took its first bytes for a header. From then on `crypto/tls` could get two records at once, and the second waited for the client's next write.

## Fix

The loop reads until `crypto/tls` has no record left, so only memory depends on the tracker. Tracking starts when the loop takes over the socket. `TestRecordsInOneSegmentArriveAfterASplitClientHello` fails before the change and passes after it.
