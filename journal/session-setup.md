# The cost of opening a session

All figures are from one 32-core AMD EPYC virtual machine. "Other load" is the CPU use of unrelated processes, from `perf record -a`. Single runs differ by a factor of two or more, so small differences below prove nothing.

## Problem

In the first `storm.yaml` run, at a load average above 100, the ramp-up opened 1,100 sessions a second instead of 2,500. 226,000 attempts failed and 1,825 had no result after 10 s. One broker counted 43,450 abandoned handshakes beside 40,542 tickets.

We expected a defect that any run would show. That was wrong: the same code, with the native engine on an idle machine, opened all 75,000 sessions without a failure, and used 25 cores for it. So the likely cause is a lack of CPU time, which the client made worse. Once every answer took over 300 ms, each attempt ran handshakes with several brokers and gateways. We did not reproduce the collapse.

## Roofline

One core, in µs: an X25519 exchange 91, a P-256 exchange 68, ML-KEM-768 201 at the client and 150 at the server, Ed25519 75 to sign and 60 to verify. Public-key work for one session:

| | Client | Broker | Gateway | Sum |
| --- | --- | --- | --- | --- |
| Go's default, X25519MLKEM768 on both legs | 704 | 541 | 376 | 1,621 |
| P-256 to the broker, SecP256r1MLKEM768 to the gateway | 457 | 368 | 353 | 1,178 |

Under load, a dial takes 1.4 ms in the client and about 0.7 ms each in the broker and the gateway. The rest is TCP on loopback, waking idle cores, and allocation.

## Changes

These went in together, so their gains are from profiles at 2,500 sessions a second, not from separate runs.

| Change | Cores before and after |
| --- | --- |
| The key exchanges above | Client handshakes 3.19 and 2.11 |
| The one-shot broker request and the first hedged attempt run on the caller's goroutine | Client stack growth 0.53 and 0.29 |
| Finished shares a segment with the first request; `TCP_DEFER_ACCEPT`; no keepalive options or MPTCP at the broker | With the key exchange, control nodes 3.15 and 2.38 |
| The hedge delay is four times the recent latency | Not measured alone |

The ramp-up's connect p99 went from 643 ms to 93 ms, and that of the baseline phase from 215 ms to 25 ms. The second run also had unrelated changes and 5 cores of other load. Later runs had 89 to 513 ms in the ramp-up, so the goal of 50 ms holds only after it.

Only reasoned about: no ML-KEM toward the gateway would save a tenth, but port forwards carry tenants' plaintext. One signature for all three tickets would save 2 to 4%.

## An attempt has a result

The timeouts of the broker (4 s), the gateway's handshake (4 s) and the guest (7 s) added up, for each of three offers. One deadline of 9 s now covers them. Only the gateway knows that the VM is paused, so it sends a Paused frame every 250 ms, and the time between two of them does not count.

## Stampede

`workloads/stampede.yaml` kills a gateway with 20,000 of 80,000 sessions. A worker of the load generator starts a few dials in each turn of its network poller, so that its other sessions do not wait behind thousands of handshakes. We have no run without that pacing to compare. Times are in ms:

| Dials per turn | Cores per worker, control node | Other load | Last reconnect | Other sessions' p99 | Generator lag p99 |
| --- | --- | --- | --- | --- | --- |
| 8 | 4, 32 | 5.8 | 6,428 | 715 | 288 |
| 8 | 4, 32 | 1.7 | 5,260 | 433 | 242 |
| 8 | 2, 8 | 0.3 | 4,557 | 98 | 46 |
| 2 | 2, 8 | 1.3 | 6,760 | 144 | 60 |
| 2 | 2, 32 | 2.5 | 5,097 | 109 | 43 |
| 8 (in use) | 2, 32 | 4.3 | 5,259 | 532 | 326 |

Two cores for each worker looked like a clear gain until the last row, where other load undid it. No run lost a session or a byte. In the last, the busiest survivor took 1.01 times its share.

The goals of 5 s and 50 ms are missed, except for one reconnect time. The machine is the limit: 4,000 setups a second need about 13 cores beside as many for the established sessions, and the generator's own lag is about half of the measured latency. The gateway's share needs a run with the clients on other machines.

`failures.yaml` kept every promise in two runs, with 5.8 and 4.3 cores of other load. Its three stampedes ended after 7.4, 6.2 and 18.1 s with four cores for each worker, and after 5.4, 6.5 and 13.0 s with two. The limit is 8 s. The third has 28,500 clients that are at their longest backoff when the control plane returns. In the first run they came back at about 2,300 a second.

## The attempt's deadline

With a deadline of 9 s, two of three runs of `failures.yaml` on an idle machine had attempts without a result after 10 s (151 and 8). They all fell into the stampede after the control plane's outage, when the machine was saturated and the clients' own timers ran more than a second late. The deadline is now 7 s, and the gateway gives up on a SYN after 5 s, so that its more precise error still arrives first. That adds slack; it does not remove the saturation.

## Tickets without signatures

Measured again on an idle core, the primitives are cheaper than the roofline above says. In µs: a P-256 exchange 53, ML-KEM-768 114 at the client and 62 at the server, Ed25519 18 to sign and 42 to verify. That is 600 for a session, of which three ticket signatures and one verification are 96. Beside other load each takes about 1.5 times as long. P-256 signatures would be slower (26 and 57).

A ticket has one reader, and brokers and gateways already share an X25519 secret for control messages. So a ticket now carries an HMAC under a third key from that secret. The gateway's report lists the brokers that it knows, and any other broker still signs, which also covers a rolling upgrade. Ed25519's share of all CPU samples during a ramp-up, one profile each:

| | Signed | HMAC |
| --- | --- | --- |
| Control nodes | 14.2% | 3.8% |
| Gateways | 8.3% | 2.6% |

It trades two things. A ticket ends with a restart of its broker, so the client needs another attempt. And a gateway could make a ticket for itself, which gives it nothing, but a ticket no longer proves to a third party who issued it. The gateway still checks the issuer's certificate and its revocation for every ticket.

## Simulated users shared a certificate cache

All users of a worker had one verifier, so only the first checked each certificate's signature. Separate processes cannot do that. With `FreshBrokerConnection` every handshake now verifies, which is 8.9% of a worker's samples in a ramp-up and about cancels the gain above. Earlier figures were too low by that much. The users of a worker still share the latency estimates, the brokers' penalties, the verdict queries and the parsed certificates inside `crypto/tls`.

## The broker's share

Measured again with one control node, gateway, host and client on 4 CPUs, at 700 sessions a second, in one run: 1.8 ms of CPU time in the client, 0.8 in the broker and 1.0 in the gateway. In a profile of the broker, system calls were 27%, the key exchange 8%, the certificate's Ed25519 signature 5%, the rest of TLS's handshake about 15%, the ticket request with its audit record 7%, collection 4% and stack growth 4%. Nothing there is worth more than about 2% of a whole setup, so nothing was changed. Session tickets would not help a process that connects once, and a long-lived client already keeps its connection.

## Refusals in the ramp-up of `gentrix.yaml` on one machine

25,514 attempts failed in its first 5 s. One control node's audit log had 72,741 requests after two minutes, and all were issued, so coverage and the store refused nothing. The simulator gives each control node two processors there, which means one handshake at a time, and the ramp-up asks each for 1,111 a second. One such node on two CPUs, beside busy loops, in one run of 5 s for each cell:

| Busy loops | Refused at 1,111 a second | Refused at 1,900 a second |
| --- | --- | --- |
| 0 | 0% | 0% |
| 2 | 0% | 16% |
| 4 | 18% | 59% |
| 8 | 70% | 84% |

The ramp-up opened at most 800 sessions a second for each broker, which matches the row with four. So the failures are most likely the brokers' admission control on a saturated machine, with each refused client counted again at its retry. That run's refusal counters were not read.

## What remains

A worker's samples in a ramp-up: public-key work 26%, the rest of TLS 11%, system calls 19%, allocation, page faults and collection 14%, stack growth 4%, HTTP 3%. No single item is left that is worth a tenth. Only reasoned about: growing the stack once at the start of a dial, a broker protocol without HTTP, and profile-guided optimization, each a few percent.
