# With `terminate` and TLS 1.3, a client that sent and closed without a read lost its request

**Found by** an earlier test of port 443, in 10 of 15 connections. It was listed as a limit until the review of the documented limits.

**Cause.** A TLS 1.3 server sends its session ticket after its own part of the handshake. A client that never reads leaves it in the socket. A close with unread input discards the unsent bytes and sends a RST.

**Fix.** A client that offers TLS 1.3 gets no ticket. TLS 1.2 keeps its ticket, which is part of the handshake and saves a round trip.

**Rejected.** Sending the ticket with the guest's first bytes: `crypto/tls` has no call for that, and holding back its sealed record would need a parser for the handshake's output.

**Cost.** Each TLS 1.3 connection costs the gateway a signature, and the certificate's bytes. It costs no round trip. A ticket was valid only at the gateway process that had issued it.

**Test.** `published.TestTerminatedUploadSurvivesACloseWithoutARead`. Go's client asks for a ticket only with a session cache, and reads ahead, so the earlier tests with a close did not show the bug.
