# `connect` on a TCP socket turned resets into EOF

**Found by** the independent tests of the clients and of users' reports.

**Symptom.** As under inetd, a guest's abort reached the peer as EOF every time, and the peer's abort reached the guest as EOF in a few percent.

**Cause.** The socket had no `SO_LINGER` of 0, and a blocked write could take its only error, after which a read returns EOF.

**Fix.** `connect` uses `forward`'s `localConn` for a TCP socket.

The independent test of streams found a rest: the peek for early data took the error of a socket that had been reset, and after the guest's half-close its EOF counted as orderly, in 69 of 3,000 runs. A half-close now counts only on a connected socket (`cli.TestResetWhoseErrorWasTakenIsNoEOF`).

**Cost.** After a failure, the socket keeps `SO_LINGER` 0 for other processes that share it. A pipe or Unix socket has no reset, so there only the exit status shows a failure.

**Test.** `scenarios.TestConnectOnASocketRelaysResets`.
