# Reordering collapsed the gateway's congestion window

**Found by** the independent test of fault histories. With 40 ms of delay and 40 ms of jitter, uploads of 300 kB/s to a Linux guest were 1.7 to 2.7 s late. If that delay began after the handshake, they fell over 21 s behind, and 342 of 400 requests had no reply.

**Cause.** RACK's reordering window was a multiple of the minimum round trip, which never rises. Each needless retransmission halved the congestion window, and its ACK did not count as a sign of reordering. Even with the right minimum, the first flight could end the slow start.

**Fix.** Once a packet has been overtaken, the window is at least the last round trip that a SACK has measured, up to 200 ms. An ACK within half of that time after a retransmission counts as reordering. A recovery that is in progress at the first such sign is undone. Eight runs were 0.5 to 1.7 s late at their start, and 0.2 s after the migration.

**Failed attempt.** An undo for every recovery whose losses all prove needless changed nothing (2.3 and 21 s): its proof used the same stale minimum.

**Cost.** After reordering, a real loss is repaired up to one round trip later. Each connection can miss one reduction of its window.

**The other direction.** A gVisor guest's own sender collapsed on such a path. It has no undo, and a DSACK does not help it, but [a later SACK does](../gvisor-senders.md).

**Test.** `tcp.TestReorderingOnAPathThatHasBecomeLongerKeepsTheWindow`.
