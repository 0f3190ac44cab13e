# The repair's ICMP errors fail a socket with IP_RECVERR

**Found by** the independent tests of streams and of users' reports. Still open.

**Cause.** By Linux's `tcp_v4_err`, an ICMP error reverts a backoff only if no thread holds the socket. Under the same condition it is a hard error for a socket with `IP_RECVERR`. No packet shows that option.

**Attempt.** A build without ICMP errors passed the script, `cut_off_host_15s` and `agent_outage_15s`. But a default Linux guest under libvirt then stalled for 4.5 to 5.4 s after a cut of 7 s that lost an ACK, and for 4.7 and 11.7 s after a stay on a host without an agent. That breaks the promise of 2 s for ordinary guests, so the errors stay. `linux-guest-timers.md` shows why no TCP packet can replace them.

**Not tried.** Omitting them where a copy lets the next ACK cover a full segment would make the failure rarer, but not end it.

**Test.** `stream/icmp_error_reaches_application.py` in `test/knownbugs`.
