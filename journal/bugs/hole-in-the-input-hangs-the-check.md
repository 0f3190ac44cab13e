# A session hung after `vm place` if its guest had left a host that lost large packets

**Found by** the independent test of the lineage check's sample. It was a regression of that.

**Symptom.** A guest migrated to a host with a wrong MTU, left it without an offer 2 s later, and was placed. Sessions that both uploaded and downloaded stood still until the host timeout.

**Cause.** The check takes an echo from before the last resume to mean that the guest lacks the ACK for [the sample](../guest-lineage.md), and waits for its retransmission. But the gateway's ACKs had the sequence number SND.NXT, beyond the hole in the guest's input. A guest takes the number of such an ACK, and not its timestamp (RFC 7323, section 4.3). It had nothing to retransmit.

**Fix.** The gateway removes the ambiguity while the guest is still on that host. If its own data has timed out and the guest has not echoed the resume, each ACK follows one at SND.UNA, and each timeout sends both. The guest then has the newer echo, which an earlier copy lacks. The check itself is unchanged.

| Option | Why not |
| --- | --- |
| Use the ordinary check after an ACK beyond SND.UNA | An earlier copy that has rewritten its first flight would pass, with wrong bytes. |
| Pass a guest that repeats a later segment | A tail loss probe of the earlier copy looks the same, and an idle guest repeats nothing. |
| Reset such a guest | It ends a healthy session, and the idle guest still hangs. |
| Send the second ACK without a timeout | Each busy connection would get unacceptable segments after every migration. |

None of these was built.

**Cost.** One more bare ACK for each ACK of such a connection, until the guest's next segment. A migration without loss gets none.

**What remains.** The hang, if the guest leaves before the gateway's first tail loss probe, or loses the ACK at SND.UNA and gets the other one.

**Tests.** `TestGuestWithAHoleInItsInputPassesTheCheck`, and `TestKnownBugGuestThatLeavesWithAHoleInItsInputNeverPassesTheCheck` for the remainder. The tester's script stalled for its limit of 8 s before the fix, and for 0.1 s after it.
