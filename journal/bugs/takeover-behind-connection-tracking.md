# Strict connection tracking prevented the resets of published clients

**Found by** the independent test of users' reports.

**How it showed.** With `nf_conntrack_tcp_loose=0` and a rule that drops invalid packets, no idle client was reset after a machine's loss.

**Cause.** The backup's firewall had never seen the dead gateway's connections, and dropped the answers to the tickles before the raw socket read them.

**Fix.** The resetter reads them from a packet socket, which precedes the firewall.

**Cost.** One more socket and filter for each takeover. A firewall that drops invalid packets on output still drops the tickles.

**Test.** `published.TestTakeoverBehindStrictConnectionTracking`.
