# Three ways in which a stream stopped

The tests in `test/scenarios` found these. None lost a byte, but each broke the 2 s bound of P1, and two stopped a session for good. The unit tests had missed all three.

## Held bytes after a lost segment

**Symptom.** With the native engine and 1% loss, a download stopped for good after 5 to 7 MB. `ss` in the guest showed a zero window and no unacknowledged data.

**Cause.** The segment that fills a gap makes TCP deliver up to 1 MiB in one call. The stream sent 64 KiB of it and held the rest until the client's next credit. The client returns credit after a quarter of its window, which by then exceeded 64 KiB. The netstack engine reads 64 KiB at a time, so it never showed this. The stream's random test granted credit at random times, and so always recovered.

**Fix.** The stream sends until the client's credit or socket is exhausted. The same download then ran at 106 MB/s.

## A lost window update

**Symptom.** A client reads again after 13 s, during a short outage between host and gateway. The download resumed 10 to 12 s after the outage, at the guest's next window probe.

| Outage | `native` before | `netstack` before |
| --- | --- | --- |
| 0.2 s | passed | 10 to 12 s |
| 1.5 s | 10.6 s | 10 to 12 s |
| 5 s | passed | passed |

**Cause.** gVisor sends the update once, and the native engine repeated it for 1.3 s. Only an outage of over 2.5 s makes the host count as silent, after which its return repeats the ACK.

**Fix.** Both engines repeat the ACK that opens a zero window, at most 500 ms apart, until the guest sends data or 2 minutes have passed. Repeating only until the 2.5 s was rejected by reasoning: with one-way loss the gateway keeps hearing the host.

## ACKs beyond a shrunk window

**Symptom.** With the netstack engine, 5 of about 90 echo transfers with a migration stopped for good. The first guess was a timer lost in the guest's restore. A capture showed otherwise: the guest retransmitted, and ignored the gateway's ACK.

**Cause.** Window scaling had shrunk the guest's window to zero with 33 to 66 bytes outstanding. The gateway's ACKs carried SND.NXT, and a gVisor guest with a zero window accepts only RCV.NXT. The echo server could not write, so it did not read, and its window stayed closed.

**Fix.** A bare ACK's sequence number stays inside the guest's window, as in Linux. The native engine had the same flaw by reading, and got the same fix. After it, 64 of 64 transfers passed with each engine.
