# A sleep of about six minutes truncated a reply whose server had closed

**Found by** the independent test of the clients.

**Symptom.** A server wrote 500,000 bytes and closed while the client was offline or stopped. After 450 s the client got 127,272 bytes and `connection_reset`, although a session waits for 12 h.

**Cause.** The gateway keeps the guest's window closed while the client takes nothing. Linux aborts a closed socket when its window probes have backed off to the longest RTO, and discards the unsent bytes.

**Fix.** A blocked guest gets 32 more bytes of window, which is the unit of the gateway's window scale: every 2 s for 10 minutes, and then every minute. Its next probe carries them, and their ACK ends the backoff. 12 h take 32 KiB of the tenant's memory share, whatever the size of the reply. The short interval serves guests that have lowered `tcp_rto_max_ms`, down to about 3 s.

**Tried and rejected.**

| Option | Result |
| --- | --- |
| Let the window of an absent client grow by a send buffer, 4 MiB | Not built. It only moves the loss to replies of 4 to 8 MiB, whose servers now block in a write and are safe. It needs 130 times the memory, and exceeds the window that a snapshot of 0.2.0 may have. |
| Only repeat the ACK every 2 s, which should restart the probe timer without any memory | Failed on Linux 7.3. With `TCP_RTO_MAX_MS` at 5 s, a capture showed that the ACKs restarted the timer only in the first 4 s. The script lost its reply as before. |
| The steps, with the usual repeats of a window update | The guest never sent the 32 bytes. Linux fills a window below one segment only at its probe timer, and each repeat postponed that. An update that leaves less than a segment is no longer repeated. |

**Cost.** Ordinary growth of a guest's window ends at 960 KiB instead of 1 MiB, so the steps fit the limits of snapshots and failovers. The effect on a download's speed was not measured. A blocked session exchanges about 5 packets a second in its first 10 minutes.

**Left.** A [published session](window-steps-defeat-user-timeout.md) gets no steps. A tenant whose memory share is spent gets none either. Neither does a guest whose host is unreachable, and its own timer then applies. The reserve of 64 KiB ends after 29 h, which matters only with a longer client timeout or a reader that stays stopped. The other direction has [its own fix](outage-truncates-closed-upload.md).

**Tests.** `scenarios.TestReplyOfAClosedServerOutlastsAReaderThatStops` and `session.TestBlockedGuestProgressesThroughEachOutage`.
