# `forward` lost the end of a reply that was read late

**Found by** the independent tests of the clients and of users' reports.

**Symptom.** A program half-closed, and read a reply of 1 MB after 400 s. It got 131,584 bytes and a reset.

**Cause.** `forward` closed its socket with the rest still queued, and Linux aborts an orphaned socket behind a zero window.

**Fix.** `forward`, and `connect` on a TCP socket, keep the socket until its peer has acknowledged everything.

**Cost.** A descriptor, a goroutine and four polls a second for each late reader.

**Test.** `scenarios.TestCompleteStreamsArrive`. It shortens the kernel's timer for `connect` on a socket, which shares the code with `forward`.

**macOS and Windows** at first had no wait. `forward` now holds the socket of a session that has ended in order while the system reports unacknowledged output: the send queue's size in `TCP_CONNECTION_INFO`, and the TCP state in `SIO_TCP_INFO`. No machine with either system was available, so those two queries compile and have never run. The design allows for that. The wait follows the session's end, a failed query means no wait, and the client timeout limits it. So a wrong answer costs one socket for that time, and can delay no byte and no FIN.

| Option | Result |
| --- | --- |
| Keep every socket until its peer closes | After a half-close, the peer's close sends no packet. Only a timer would end the wait, and 100 connections a second would hold 60,000 sockets. |
| Wait inside `CloseWrite` without limit, as on Linux | Also covers `connect` and failed sessions, but a wrong answer would hang every session. |
| Hold the socket after the session (chosen) | `relay.TestSocketIsHeldUntilItsReplyIsRead` and `relay.TestSocketIsNotHeldForAProgramThatHasExited` run that loop with Linux's query. |
