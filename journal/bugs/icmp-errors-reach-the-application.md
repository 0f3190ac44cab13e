# The repair's ICMP errors fail a socket with IP_RECVERR

**Found by** the independent tests of streams and of users' reports. Partly fixed.

**Cause.** By Linux's `tcp_v4_err`, an ICMP error reverts a backoff only if no thread holds the socket. Under the same condition it is a hard error for a socket with `IP_RECVERR`. No packet shows that option.

**Attempt.** A build without ICMP errors passed the script, `cut_off_host_15s` and `agent_outage_15s`. But a default Linux guest under libvirt then stalled for 4.5 to 5.4 s after a cut of 7 s that lost an ACK, and for 4.7 and 11.7 s after a stay on a host without an agent. That breaks the promise of 2 s for ordinary guests, so the errors stay. `linux-guest-timers.md` shows why no TCP packet can replace them.

**Partial fix.** The errors are omitted if the guest has timestamps and the repair's ACK covers a whole segment. That ACK ends the backoff and makes the guest retransmit. It is the usual case after a migration, because the handoff carries the source's copies. The reported case, a cut of 2 s and then a migration, failed in the one run before and passed in three after.

**What remains.** The gateway has received less than a segment since its last ACK, and the guest's answer shows more. With a real guest:

| Sender | Packet |
| --- | --- |
| Guest | Four segments from N, and retransmissions of the first, all lost |
| Gateway | A probe |
| Guest | An ACK with the sequence number N + 5,488 |
| Gateway | ICMP errors for N |
| Guest | The segment at N, and `ENETUNREACH` for the application |

An ACK above N would lose bytes, and [no other TCP packet](../linux-guest-timers.md#what-no-gateway-can-repair) makes CUBIC retransmit. After a cut without a migration the agent has copies, but sends them only at its timer, up to 500 ms later. Sending them at the probe would avoid the errors there too. We did not try that, because all connections of a host would send their flights at once.

**Tests.** `tcp.TestGuestWithACopiedSegmentGetsNoICMPError` and `tcp.TestKnownBugICMPErrorReachesAGuestWithoutACopy`.
