# A round trip of 2 s stopped all new sessions

**Found by** the independent test of users' reports.

**Symptom.** Over a lossless link with a round trip of 2.2 s, "no broker answered", whatever the connect timeout.

**Cause.** Fixed limits covered several round trips each: 4 s for two handshakes, 6 s for a broker's three round trips, and 7 s for a gateway's three.

**Fix.** Each completed step restarts the limit, so a silent server costs the same time as before. A ticket now always has 7 s for its answer if it is the attempt's first.

**Rejected.** Doubling the limits after each failure wastes the first attempt, and lets a SYN back off further during an outage.

**Limits.** The connect timeout still applies, so its default of 10 s allows round trips below 2 s. A gateway's two handshakes must fit into 7 s, and servers wait 5 s for each of a client's flights.

**Test.** `client.TestDialOnASlowPath`, and the tester's script with round trips of 2.2 and 3 s.
