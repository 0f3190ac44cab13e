# The keepalive came too late for a guest's firewall

**Found by** the independent test of streams. A half-closed session whose server answered after more than a minute ended with `host_timeout`, if the guest dropped new connections that begin without a SYN.

**Cause.** Netfilter keeps a half-closed connection for 60 s, and the first keepalive left after 60 to 62 s.

**Fix.** After the gateway's FIN, the keepalive leaves after 20 s.

**Cost.** Three times as many probes for idle half-closed sessions. An outage of over 40 s in which the guest's clock runs can still expire the firewall's entry.

**Test.** `tcp.TestHalfClosedKeepalivePrecedesNetfiltersTimeout`.
