# The test of a host's removal counted the guest's own retransmissions

**Found by** a failure of `controlplane.TestRemovedHostGetsNoBytesOfOpenSessions` in CI.

**How it showed.** "The removed host handled 858 bytes, expected no message", once.

**Cause.** The test summed `ovgate_host_bytes_total` over both directions. 858 bytes are 11 packets of 78 bytes, the size of the first echo. The removal had preceded the gateway's delayed ACK for it, so the guest and its agent retransmitted it. The message under test has 652 bytes.

**Fix.** The test counts the direction `to_guest`, with the same limit, and first checks that this counter has seen the first message. It still requires that no echo arrives.

**Test.** The same test.
