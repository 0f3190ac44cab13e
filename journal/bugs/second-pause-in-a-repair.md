# A second pause broke the repair of a BBR guest

**Found by** a staged Linux guest (`linux-guest-timers.md`), and by a sweep of 48 such cases: second pauses of 25 ms to 9 s, with and without timestamps, ICMP and lost data.

**Causes.** (1) The repair's SACK moves the guest's SND.UNA, and the second restart kept the old value. Its ICMP errors had no effect, and a guest without timestamps stalled for 3.5 to 4 s. (2) The first 32 bytes of lost data arrived in the second pause and ended the small window, although only the second segment replaces the rate sample. A default BBR guest stalled for 9.1 s.

**Fix.** (1) The second restart starts from the gap, and skips the request. (2) Only data that reaches the guest's known SND.NXT ends the small window. With ICMP or timestamps, the sweep's longest stall is 1.3 s.

**Failed attempt.** With the right SND.UNA and a second request, the stall was 11.5 s: the guest answered with a retransmission, which did not replace its sample.

**Cost.** A guest with neither timestamps nor ICMP remains a known fault, and after a second pause of 9 s waits 2.9 to 5.8 instead of 2.2 to 3.5 s. Without timestamps, a second pause of 25 ms in a flight of three segments costs 1.1 s instead of 8 ms.

**Test.** The second pauses of `tcp.TestLinuxGuestIsNotPacedByAPause`. `tcp.TestKnownFaultsOfGuestTimersStillShow` has the known fault.
