# Fallback tickets and the first reply

A reconnect cost 2.8 ms of CPU time, for two full TLS handshakes and a request. The first reply took 7 round trips, or 5 through a running `forward`. [reconnects.md](../docs/reconnects.md) describes the result. Options without figures were only reasoned about.

## What the gateway checks

| Option | Judgment |
| --- | --- |
| Tokens, names and services in the feed | Repeats the broker's rules in the gateway |
| The gateway asks a broker, in batches | Keeps brokers in the stampede |
| **Digests in the feed and in the ticket** | One set lookup. Any change refuses, and the broker then gives the exact answer. One more feed record for each VM, token and service. |

The design allowed records of 15 s. They arrive in order with the feed's heartbeat, so its 3 s cover them too.

## The key

The broker's leg has only P-256, so a key sent there would lose post-quantum secrecy. A key for the whole fleet would stay with a removed gateway. The session's gateway therefore seals an ordinary TLS session ticket under its pairwise key with the fallback gateway. `crypto/tls` writes that ticket before Open arrives, so the server name says whom it is for.

| `BenchmarkReconnectCPU`, µs | Client | Broker | Gateways | Sum |
| --- | --- | --- | --- | --- |
| Through a broker | 1,558, 1,638, 1,671 | 514, 446, 556 | 640, 648, 658 | 2,711, 2,732, 2,885 |
| Fallback ticket, resumed | 694, 725, 647 | 7, 4, 7 | 377, 390, 373 | 1,078, 1,120, 1,028 |

That is 0.39, against a goal of 0.33. In a profile on a busy machine, storing the ticket took about 190 µs and creating the client 80; an earlier model without either reached 858. The two P-256 exchanges are the floor, at about 110. Resumption was not measured apart from the ticket here; that model had 1,462 without it.

## Under a stampede

- A handshake timeout of 2 s made a slow client drop its cheap handshake for a full one. It is now half of the attempt's time.
- An attempt could expire just after presenting its ticket, with everything paid for. It now waits at least 1.5 s for the answer. Neither change was measured alone.
- A wait of 1.5 s instead of 200 ms in the admission queue for resumptions gave 1.56 against 1.67 s, in one run each. It was not kept.

[separate-users.md](separate-users.md) has the runs.

## The first reply

Ordinary tickets for standby connections would need a request every 15 s from each idle `forward`, so they use conditional ones. Two connections serve consecutive sessions, because a replacement takes three round trips. They carry no early data: their gateway may have died unnoticed, and the bytes could not be sent again.

For `connect`, remembering the last gateway would save two round trips, but not on a first run, and would defeat the broker's balancing. Early data saves one. Reading stdin ahead would lose it after a refusal, so the client only peeks, which is implemented for Linux. The price is a `gateway_lost` instead of a retry if the gateway dies before its answer.

At 80 ms, the medians of 45 sessions were 165 against 410 ms for `forward`, and 502 against 583 for `connect`. A loss of 1% changed only the maxima.

## Each change alone

The machine was busy, and 1.3 to 2 times slower than above. Times are CPU µs of client and gateway.

| Change | Without | With | Result |
| --- | --- | --- | --- |
| TLS resumption | 2,671, 2,853, 2,789 | 1,596, 1,573, 1,554 | Kept |
| Refusal before the key exchange: one attempt during an outage, medians of alternating runs | 3,170, 1,853, 2,441 | 1,080, 941, 967 | Kept |
| The simulator's raw UDP sockets: open, send and close | 65, 66, 66 | 48, 51, 47 | Kept |
| Creating the broker service at its first use, medians of alternating runs | 2,158, 1,354, 2,009 | 1,573, 1,467, 2,112 | Removed |
| Half of the attempt's time for the handshake | | None of 20,074 fallback reconnects in `failures.yaml` took over 2 s | Removed |
| At least 1.5 s for a ticket's answer | | None of its 303,773 attempts succeeded after 7 s | No gain. Kept as tested behavior: the guest may already have the connection |

A fallback reconnect costs 0.44, 0.47 and 0.39 of one through a broker, so **the goal of a third is still missed**. What remains is spread over the resumed handshake, the ticket's file and directory, parsing the CA, and two sockets.

A second fallback ticket was only calculated. With 60% of them stale, it would lower the mean cost by 12%.
