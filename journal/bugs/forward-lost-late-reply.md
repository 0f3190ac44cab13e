# `forward` lost the end of a reply that was read late

**Found by** the independent tests of the clients and of users' reports.

**Symptom.** A program half-closed, and read a reply of 1 MB after 400 s. It got 131,584 bytes and a reset.

**Cause.** `forward` closed its socket with the rest still queued, and Linux aborts an orphaned socket behind a zero window.

**Fix.** `forward`, and `connect` on a TCP socket, keep the socket until its peer has acknowledged everything. That is implemented for Linux only.

**Cost.** A descriptor, a goroutine and four polls a second for each late reader.

**Test.** `scenarios.TestCompleteStreamsArrive`. It shortens the kernel's timer for `connect` on a socket, which shares the code with `forward`.
