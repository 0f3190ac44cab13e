# The start and the download of `ovgate connect`

**Problem.** `connect` started about 3 ms later than in 19bcf43, and its download was 3 to 5% slower.

## The start

`perf` sampled 100 starts of each version on three busy cores. CPU time for one start, in ms:

| Part | 19bcf43 | 6c02e495 |
| --- | --- | --- |
| All | 19.7 | 22.5 |
| The attach key: Go builds a table for a process's first Ed25519 key | | 2.0 |
| Package initialization | 3.0 | 3.3 |
| Of that, registering the protocol's descriptors | 0.7 | 0.9 |
| Of that, the directory's regular expressions | 0.2 | 0.3 |
| Page faults, within all parts | 5.8 | 5.6 |

Package initialization was the first guess, and explains a tenth. The key was generated between the gateway's handshake and the Open frame.

| Option | Result |
| --- | --- |
| **Generate the key in a goroutine from `New` on** | Kept. The request to the broker hides it, but its CPU time remains. `TestAttachKeyIsGeneratedBeforeTheFirstDial` fails without it. |
| **Compile two patterns at their first use** | Kept. By the profile it saves up to 0.3 ms, which no timing resolves. |
| Derive the public key without the table | Not built. It needs a further module and our own key derivation, and would save the 2 ms of CPU time. |
| `GOMAXPROCS=1`; `GOGC=off` | Medians of 21.0 and 22.1 ms against 22.3, in 150 alternating starts. Not kept: a transfer needs two threads. |

The two changes were timed only together. The median is now 12.8 to 13.4 ms against 11.1 to 12.7, so **about 0.8 ms remain**. The larger descriptors and 130 further page faults fit part of that. Twice the speed of `openssl s_client` would be 8 ms. Package initialization, the runtime's start and the two TLS handshakes alone take that much CPU time in the profile above.

## The download

Since sessions can reattach, the client sent an Ack frame for each 256 KiB. The gateway's CPU time for 1.5 GB was unchanged (3.2 and 3.4 s before, 3.2 and 3.3 s after), and it received 3% more packets. The cost was the client's, which hands each such frame to another goroutine.

| The client's CPU time for a Gbit, as a multiple of HAProxy's client's | Runs |
| --- | --- |
| 19bcf43, in two series | 1.00, 1.05, 1.00; 1.00, 1.05, 1.08 |
| An Ack after 256 KiB, beside the first series | 1.32, 1.31, 1.28 |
| **After 1 MiB**, beside the second | 1.00, 1.12, 1.08 |

An earlier series of single runs had 1.04, 1.16 and 1.16 against 0.94, 1.02 and 1.02. The gateway now keeps up to 1 MiB of a fast download, which its account covers. A slow one is acknowledged with its credit, as before. Sessions with failover keep 256 KiB, because their agent holds the same bytes within 64 MiB for the VM. `TestDownloadIsAcknowledgedSparsely` fails without the change.

The download now has 6.0 to 6.5 Gbit/s against 6.5 to 6.7, with the gateway's core 96 to 98% busy in both versions. The upload has 4.2 to 4.6 against 4.4 to 4.8, which is not traced.
