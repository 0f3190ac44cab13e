# A pause reset healthy sessions of a guest that reorders its output

**Found by** the independent test of the hosts. No release has it.

**Symptom.** With `netem delay 10ms 10ms` in the guest, and `stop` 10 ms after each `cont`, 20 of 20 sessions ended as rolled back. With 150 ms of jitter and 1.2 s between pauses, one did.

**Cause.** [The check for `loadvm`](restore-on-the-same-host-splices-a-stream.md) took any D-SACK block of one byte for the answer to this pause's probe. The answer to a repair's probe or an earlier pause's looks the same. If later segments had overtaken it in the guest, and it was still queued at `stop`, it left with the pause's epoch and old numbers.

**Fix.** The probe's byte is 20 plus the pause's epoch, modulo 4,096, before the start of the stream. Every other segment with payload begins at most 19 bytes before SND.UNA, so none has contained that byte, and no copy of the guest can take it for data. Only a block of exactly that byte, after the probe was sent, proves a restore. A repair sends it in its first probe. A packet without an epoch, which had counted as one with the pause's, ends the check.

| Option | Why not |
| --- | --- |
| A byte at a varying distance before SND.UNA | A retransmitted keystroke, or a repair's probe at an earlier SND.UNA, can have used it. |
| A probe of three or more bytes | A retransmitted segment can have that size too. |
| No probe during a repair | It was built first. Every pause of over 1.5 s has a repair, so it would miss every `loadvm` of a large guest. |

**Measurements.** The tester's script with 100 pauses reset 20 of 20 sessions before the fix, and none in two runs after it. Neither did 35 pauses with 150 ms of jitter, or 20 pauses of 1.8 s with 10 ms. `loadvm` still reset the download of the first script and one with a line every 300 ms.

With `stop` 2.5 s before `loadvm`, the restore was noticed in 2 of 2 runs before the fix. After it, it was noticed in the one run on an idle machine, and in none of 8 beside other guests. In the five of those with a trace, a bare ACK ended the check before the probe had been sent, four times with a D-SACK block of one byte. Such an ACK proves nothing. What had prompted it was not found. Keeping the check open after a foreign answer that is behind did not help (0 of 4), and is not kept.

**Cost.** `loadvm` is no longer noticed in a session whose input, with that distance, has reached the guest's largest window, since its firewall may reject so old a byte. Neither is it on a later gateway, because a snapshot does not have the start of the stream. An answer that waits in the guest for exactly a multiple of 4,096 epochs would still be mistaken.

**Tests.** `tcp.TestLateAnswerToAnotherProbeProvesNoRestore`, `TestRestoreProbePrecedesTheStreamWithinOneWindow`, `TestRepairSendsTheRestoreProbeAfterALongPause`, and the case `answer without an epoch` of `loop.TestOnlyAnAnswerFromAfterASuspensionShowsARestore`.

**The independent test of this fix** reset none of about 1,700 sessions, with dropping and rejecting firewalls, SYN cookies, BBR, small buffers and reordering in the guest. It had no guest kernel before 6.1, whose connection tracking may find the probe invalid if later input overtakes it.
