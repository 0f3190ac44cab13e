# A guest's ICMP "fragmentation needed" was ignored

**Found by** the acceptance checks. A guest forwarded its port to a container over a route with an MTU of 1,280. None of 20,000 bytes arrived, and the session hung.

**Cause.** The gateway used ICMP errors only to fail a handshake. Its padded probes end at the agent, so they cannot see a route inside the guest.

**Fix.** The error lowers the connection's MSS and causes a retransmission (RFC 1191). It needs a valid checksum and an outstanding sequence number, and cannot take the MSS below the 88 bytes that bound the MSS option.

**Cost.** The connection keeps the lower MSS if the route's MTU rises again.

**Tests.** `failures.TestSessionsFollowTheMTUOfAGuestsRoute`, `tcp.TestGuestMTUFallsOnlyForAnOutstandingSegment`.
