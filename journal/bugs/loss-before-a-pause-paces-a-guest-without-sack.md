# A lost packet before a pause stalled an idle BBR guest, or one without SACK

**Found by** the staged tests of [the repair after a loss](../guest-timers-after-loss.md).

**Cause.** A flight that is sent in loss recovery is not application-limited, so its ACK after the pause is BBR's rate sample. The request replaces that sample only if the guest has SACK and a further segment. Other guests got a window of one segment, and then waited for the pause divided by the segments that they counted as delivered.

**Fix.** If the guest has timed out and that quotient exceeds 1.2 s, its flight counts as sampled, like the middle of a write. It then gets the small window under the same conditions. With SACK, the request's reports count as one segment for each timeout, so that takes a pause of about 10 s.

| Guest, pause | Before, ms | After, ms |
| --- | --- | --- |
| BBR without SACK, 8 s; idle; without timestamps too | 8,554; 7,571; 6,903 | 384; 328; 605 |
| BBR with SACK, idle, 15 and 25 s | 1,862; 3,281 | 248; 290 |
| BBR without SACK whose sample was harmless, 8 s | 16 | 303 |
| CUBIC with SACK, 15 s | 1 to 2 | 225 to 291 |
| CUBIC without SACK, 8 s; without timestamps too; nor ICMP | 1; 2; 1 | 290; 522; 1,003 |

Each figure is one run on Linux 7.3. No other row of the test changed by over 100 ms.

**Cost.** No packet shows a guest's congestion control, so CUBIC pays one timeout in these cases, and a guest without timestamps gets ICMP errors. Two earlier attempts were dropped for that cost. We accept it, because the promise of 2 s ranks above speed.

**What remains.** Without SACK, timestamps and ICMP, the guest retransmits its one segment during the pause, and the gateway can only acknowledge it. A window of a segment then gives the pacing delay, 6.9 s after a pause of 5 s. A smaller one gives the persist timer, whose backoff no packet resets.

**Tests.** `tcp.TestLostPacketBeforeAPauseDoesNotPaceTheGuest` and `tcp.TestKnownBugLossBeforeAPausePacesAGuestWithoutSACKTimestampsOrICMP`.
