# `connect` on a TCP socket turned resets into EOF

**Found by** the independent tests of the clients and of users' reports.

**Symptom.** As under inetd, a guest's abort reached the peer as EOF every time, and the peer's abort reached the guest as EOF in a few percent.

**Cause.** The socket had no `SO_LINGER` of 0, and a blocked write could take its only error, after which a read returns EOF.

**Fix.** `connect` uses `forward`'s `localConn` for a TCP socket.

**Cost.** After a failure, the socket keeps `SO_LINGER` 0 for other processes that share it. A pipe or Unix socket has no reset, so there only the exit status shows a failure.

**Test.** `scenarios.TestConnectOnASocketRelaysResets`.
