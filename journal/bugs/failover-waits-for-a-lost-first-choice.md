# A failover waits up to 8 s if the client's first choice is lost too

**Found by** the independent test of mobility, with two machines lost at once.

**Cause.** The client picked one of its holder's witnesses at random, and waited for that connection's timeout.

**Fix.** It hedges the TCP connection across three witnesses, as a dial does. TLS is not hedged, because the handshakes of 20,000 clients are slow when the successors are busy, and more of them would feed that overload. So a successor whose process is frozen while its kernel accepts still costs a timeout.

**Test.** `TestFailoverDoesNotWaitForALostFirstChoice`.
