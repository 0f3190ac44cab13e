# A closing guest's last bytes waited 3.5 s after a migration with too small an MTU

**Found by** the [extended independent check](../independent-check.md), once. Still open, and not reproduced.

**Attempts.** On Linux 7.3, a half-closed session's guest wrote 1,300 to 9,000 bytes after a pause of 0.1 or 3.3 s, and closed. The MTU fell to 1,200 bytes before, during or after the pause, and the client's FIN came before or during it. None of those 48 cases took over 0.28 s. A single lost segment waits for the guest's first retransmission, at which the agent asks for a check of the MTU. A run of the independent check with only that fault, for 80 s, had no stall above 0.2 s.

**Lead.** The recorded bytes arrived just after the MTU was restored, so the guest's retransmissions may have caused no check. The agent recognizes a retransmission only on a connection that it tracks. But it removes one with both FINs only at a pause or after 30 s, so that is an unlikely cause. Without a reproduction, the bug has no expected failure.
