# Admission control before the TLS handshake

## Problem

When a gateway dies, up to 20,000 clients each start two TLS handshakes at once. A server that runs them all finishes none in time and starves its established sessions. It must refuse before it spends on a handshake, and fairly by tenant, although the token arrives only after the handshake.

## Options

These were reasoned about, not built, at first.

| Option | Why not |
| --- | --- |
| A semaphore around the whole handshake | A slot waits for the network. Eight slots and a 100 ms round trip allow 80 handshakes a second, and eight silent connections block the server. |
| Peek at the ClientHello with `MSG_PEEK` | A second TLS parser on unauthenticated input, and a hello with a post-quantum key share spans two packets. |
| A fixed rate limit | The right rate depends on the machine and its other load. |
| A TLS alert as the refusal | It has no room for a retry delay. |

## First design

`crypto/tls` calls `GetConfigForClient` after it has parsed the hello and before any key exchange, so the wait for a slot went there. The slot is released at the server's first write, by which time a TLS 1.3 server has done its costly work. The server name carries a tenant hint, and tenants take turns. A refusal is five plaintext bytes, which the client's `crypto/tls` returns whole in a `RecordHeaderError`. Retry delays are spaced by the measured time of a handshake, up to 2 s.

## Under a flood

`BenchmarkBrokerOverload` in `test/overload` offers a broker with two processors a fixed rate from one tenant, which ignores every retry delay, and 100 attempts a second from another. One run each, two of the last, on a busy shared machine:

| Design | Peak sessions/s | At 20,000 offered | Attempts answered/s | Second tenant served | Its p99, ms |
| --- | --- | --- | --- | --- | --- |
| First design, without its yield to other goroutines | 3,088 | 1,990 | 6,728 | 78% | 1,855 |
| Decision in the accept loop | 4,034 | 1,507 | 5,512 | 61% | 1,681 |
| The same, with a rate limit and a yield | 2,000 and 1,997 | 1,938 and 1,989 | 19,980 and 19,957 | over 99% | 1,143 and 288 |

We expected cheap refusals to be enough, so the accept loop now reads the hello itself. Alone, that gained nothing. A slot covers only the key exchange, about a third of a connection's cost. The rest filled both processors, the accept loop got a quarter of a core, and the backlog formed in the kernel, which knows no tenants.

A refusal costs about 35 µs and an admitted connection 450 µs. To answer ten times the capacity and keep 80% of the goodput, admitted connections may take at most two thirds of the CPU time. So two options that we had rejected above are in use: our own parser for the server name, which a fuzz target compares with `crypto/tls`, and a rate limit of 1,000 handshakes a second for each processor. **The limit halves the peak**, which is the price of fairness in a flood. The rate limit and the yield were not measured apart.

## Connections that stall after their handshake

The first design counted a connection only until its handshake ended. By the code, 4,096 clients that then sent nothing made a gateway close every new connection, and a broker had no limit on them. A connection now counts until it is closed or becomes a session, and the oldest of the largest tenant makes room. A test also showed that Connect reads and discards the whole of a body above its size limit; `http.MaxBytesHandler` now ends it.

## Known limits

- The hint toward a gateway was first a hash of the tenant's name, which anyone could compute. It is now a random label of the overlay. It is not encrypted, so someone who sees a tenant's traffic can still use that tenant's turns.
- A client that provokes a HelloRetryRequest releases its slot before the key exchange.
- There is one accept loop. Above about 25,000 connections a second (extrapolated), the kernel drops those of all tenants alike.
- HTTP/2 streams are limited for each connection, not for the broker as a whole.

## Limits from the machine

The 4,096 connections and the 1,000 handshakes a second for each processor were constants. The connection limit is now two seconds of handshakes at that rate, within the memory and the descriptors. A gateway raises `GOMAXPROCS` for its loops, and the first version took that value: `TestFloods` found 6,144 connections on one core.

The rate now follows the process's CPU time for each handshake, toward 85% of its processors, with the old value as its floor. Refusals count in that time, so a flood returns it to the floor. Feedback on utilization alone was rejected, because a process that shares its cores never reaches the target, and its rate would grow without bound.

Only a model in a unit test checks this: 4,250 a second on two processors at 400 µs each, and 2,000 under a flood. `BenchmarkBrokerOverload` has not been repeated, so the gain on a real broker is unmeasured. A gateway's session costs about 1 ms, so the floor applies there.
