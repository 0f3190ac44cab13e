# A published client's last message was lost before its RST

**Found by** the independent test of the clients.

**How it showed.** A client ignored the server's greeting, wrote a line and closed, which sends a RST. The guest got 34 to 74 of 100 lines, and a direct server all.

**Cause.** The RST aborted the guest leg at once, with the bytes that it had not sent yet and those in the client's socket. The gateway's kernel had acknowledged them.

**Fix.** The new state `ClientReset` sends the RST after the guest has acknowledged those bytes. At first it gave up after 2 s without progress of a running guest, because a direct connection does not deliver beyond a closed window either. But a direct connection has not acknowledged those bytes, and the gateway has. It now waits for the client timeout. A RST on a TLS leg is the library's `Abort`, and still resets at once.

The independent test of this fix found the same loss for a RST that precedes the guest's SYN-ACK. Such a session now continues to connect if its socket holds bytes.

**Cost.** A guest that does not read learns of the reset only after the client timeout, and holds up a drain as long, if the gateway has bytes for it, and one that reads learns of it after the gateway's backlog. The session of a paused VM lasts until the resume.

**Tests.** `scenarios.TestGuestGetsTheBytesBeforeAPublishedClientsReset`, `scenarios.TestGuestGetsTheBytesOfAPublishedClientThatResetsWhileConnecting` and `session.TestScripts`.
