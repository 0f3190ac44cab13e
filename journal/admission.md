# Admission control before the TLS handshake

## Problem

When a gateway dies, up to 20,000 clients each start two TLS handshakes at once. A server that runs them all finishes none in time and starves its established sessions. It must refuse before it spends on a handshake, and fairly by tenant, although the token arrives only after the handshake.

## Options

These were reasoned about, not built.

| Option | Why not |
| --- | --- |
| A semaphore around the whole handshake | A slot waits for the network. Eight slots and a 100 ms round trip allow 80 handshakes a second, and eight silent connections block the server. |
| Peek at the ClientHello with `MSG_PEEK` | A second TLS parser on unauthenticated input, and a hello with a post-quantum key share spans two packets. |
| A fixed rate limit | The right rate depends on the machine and its other load. |
| A TLS alert as the refusal | It has no room for a retry delay. |

## Choice

`crypto/tls` calls `GetConfigForClient` after it has parsed the hello and before any key exchange, so the wait for a slot goes there. The slot is released at the server's first write, by which time a TLS 1.3 server has done its costly work. The server name carries a tenant hint, and tenants take turns. A refusal is five plaintext bytes, which the client's `crypto/tls` returns whole in a `RecordHeaderError`. Retry delays are spaced by the measured time of a handshake, up to 2 s.

## Measured

3,000 simultaneous dials with a fresh broker handshake each, against three brokers and three gateways: none failed, the median took 3.2 s and the slowest 3.4 s. The one client process, limited to four cores of a busy shared machine, was the bottleneck with 11.6 s of CPU time, so this run says little about the servers. Overload and fairness under load are not measured here.

## Known limits

- The hint toward a gateway is a hash of the tenant's name. Someone who knows the name can use that tenant's turns.
- A client that provokes a HelloRetryRequest releases its slot before the key exchange.
