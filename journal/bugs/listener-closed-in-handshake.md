# A listener that closed during a handshake left its client hanging

**Found by** a run of CI on an unchanged tree. Just after a drain, a client of `TestPublishedService` connected and got no RST.

**Cause.** Linux resets the connections in a closed listener's accept queue, but discards incomplete handshakes silently. The client's ACK normally draws a RST afterward. It does not if it was lost, or if the kernel was processing it during the `close`. A program without ovgate shows the second case: of 8,791 loopback connections that raced with their listener's `close`, 94 were connected and never reset, beside 111 `ListenDrops`. A client that waits for a greeting then hangs. A drain, `unpublish`, a lost feed and an exit all close listeners.

**Fix.** The SYN gate already lists the released SYNs that have not been accepted. After closing a listener, the gateway sends each of those clients a SYN-ACK, at once and then with a doubling interval until the entry expires. A connected client answers with a challenge ACK, and the kernel resets it.

**Not chosen.** Keeping the listener open for a grace period, with the gate refusing SYNs, cannot cover an exit, and takes refusals from the kernel into the process.

**Cost.** Up to six packets for each incomplete handshake. During a SYN flood the gate lists no handshakes, so the race remains there.

**Test.** `TestClosedListenerResetsIncompleteHandshakes` in `test/published` drops the client's ACK until the listener has closed. Both of its cases time out without the fix.
