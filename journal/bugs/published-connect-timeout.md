# A connected published client was reset while its guest did not answer

**Found by** the independent tests of histories under faults and of access.

**How it showed.** A client whose `connect` had succeeded lost its request after a host outage of 2 s, or after 5 s at a full accept queue. A session to a service gave up after three silent backends instead of eight.

**Cause.** Published sessions had the timeouts of brokered ones, whose client can try another gateway and has sent nothing. The 5 s covered all backends together, at 2 s each.

**Fix.** A published session tries its silent backends in turn, 2 s each, for 2 minutes. It drops one that refuses. It waits for a silent host until the host timeout, as an open session does. A brokered dial must have its result in 7 s, so it keeps the 5 s: the first backend gets 2 s, and the others share the rest.

**Cost.** A published client of a filtered port is reset after 2 minutes instead of 5 s, and holds a session meanwhile. With eight backends, a brokered session gives each later one only 430 ms, in which it sends three SYNs.

**Tests.** `published.TestConnectedClientWaitsForHostAndGuest`, `TestSessionsTryEightBackends` and `session.TestScripts`, whose case for four backends expected that the fourth was never tried.
