# Following a session to another gateway

## Problem

Reattachment gave a session a new connection to the same gateway. Everything else in the client also assumed one gateway for life: the heartbeat subscription, the verdict queries, the certificate's name and the fallback ticket. After a transfer, the previous holder's retirement verdict would have ended a live session. A client that slept through a round of reboots knew no running gateway at all.

## The gap

A new connection costs three round trips, and a handshake at each end.

| Option | Judgment |
| --- | --- |
| Redirect alone | The first plan, at the expected price of one handshake. The price is really the queue of all handshakes, with every queued session frozen. |
| Prepare and Ready before the freeze | Chosen. The session runs while its handshake waits, and Ready paces the holder. |
| TLS resumption at the successor | Not built, see below. |
| Priority for Attach in the admission queue | Not built. A refused preparation is repeated while its session runs. Attach was already exempt from the limits for new sessions. |

`workloads/drain.yaml`, reduced to 2,750 sessions, at a round trip of 40 ms. The nodes, the guests and the clients shared three cores of a busy machine. Without preparation, the client answered Ready at once. The runs alternated, and none lost a session or a byte.

| Client | Gap p99, ms | Longest gap, ms | Drain, s |
| --- | --- | --- | --- |
| Without preparation | 2,129, 3,236, 2,310 | 2,584, 3,671, 2,669 | 7.6, 6.3, 6.5 |
| With it | 247, 377, 364 | 351, 568, 464 | 5.7, 5.0, 8.4 |

Two of three runs miss the goal of 250 ms. A message that arrives at the freeze needs two and a half round trips, 100 ms, so the rest is the transfer and waiting for the three cores.

One process with 6,000 sessions moved them in 4.4 to 4.7 s over loopback, in three runs. Each session cost the client 0.83 to 0.90 ms of CPU time, the previous holder 0.32 to 0.36 ms and the successor 0.79 to 0.82 ms. Resumption would remove ML-KEM and the signature, which were 19% and 7% of the client's profile. It would not shorten a prepared gap. A ticket from the successor helps only a process with many sessions, and most have one. A ticket from the holder would replace the check of the successor's certificate. 18,750 sessions in 10 s take 1.5 cores of all successors together, so neither was built.

## A successor that the client cannot reach

The holder first moved every session 2 s after Prepare, since a sleeping client never answers. That stranded a working session behind a proxy that allows only one port. TCP's acknowledgment of Prepare cannot tell the two clients apart, because a proxy sends it for both. So the client says Unready after 0.5 s without a connection, and the holder then moves the session only after Ready. That also keeps an overloaded client's session running.

## "Not yet"

A successor can get the Attach frame before the commit. An answer that makes the client repeat costs a round trip, and a handshake if it closes the connection. The gateway therefore keeps the frame until the transfer is decided. It sends Deferred each second, and closes the connection after 5 s. The client's offsets stay valid, since it takes no frame from any other connection meanwhile.

## Who may be a successor

The first plan was the certificate's name and the client's list of removed nodes. But a search names gateways without authentication, and a sleeping client's list is old. Asking a broker for a new one would fail without the control plane. So Attached carries an HMAC of the Attach signature, keyed with the client's public key. That key has only travelled inside TLS, to the holders of that client's sessions, and an Ed25519 signature does not reveal it. It needs no further state in a transfer. A removed gateway that once had a session of the same process can still compute the proof.

A gateway that a search has named becomes the holder only with that proof, or by its Redirect.

## The search

| Option | Judgment |
| --- | --- |
| Ask the VM's agent, through any gateway | It may be down, and it forgets a closed connection whose last bytes still wait at a gateway. |
| Send Attach to every gateway | A crash with 20,000 sessions and 16 gateways would cause 300,000 handshakes. |
| One gateway asks the others | One connection behind a proxy, but an unauthenticated query would draw 15 messages. |
| A flag in the verdict for "has never transferred" | Spares most crashes the search. But the verdict's issuer may have missed the heartbeat that set it. |
| A plain query to each gateway, for 128 sessions at once | Chosen. It shares the ports, the padding and the transports of verdict queries. |

The answers are not authenticated. A forged hit fails the proof. A forged denial counts only together with a verdict, the holder's own denial or a refused connection, and needs an attacker on the path, who could already end a session with a RST and a refusal.

A session can move while the client asks: C denies, B passes the session to C, and then B is asked. The first idea was that any tombstone means "search on". But a tombstone outlives its successor's crash, so the search would never end and P3 would break. The answer therefore has the tombstone's term, and a round counts only if it shows no term that is new. If B exits instead, it is missing from a round whose list has it.

After a retirement, the client waits for every gateway without a limit. After a crash it cannot: P3 gives 5 s, the verdict takes 3.1 to 4 s, and a second gateway may be unreachable. It waits 0.5 s, or 4 s if it was away, and without a limit once a gateway has reported the session. So a session is lost if its holder transferred it, crashed before the client had the Redirect, and the successor does not answer in that time.

## A search for each client of a crashed gateway

The search made each gateway's work follow the fleet: it got a query of 1,200 bytes from every client of any crashed one. With four gateways nobody noticed. When a zone with 10 of 30 gateways was lost, 93,000 clients each asked all the others, and the lost ones again over TCP. The last reset came after 32.6 s ([fleet-scale.md](fleet-scale.md#fifth-series)).

| Option | Judgment |
| --- | --- |
| List only the gateways whose filter of stored addresses matches | Those filters only grow, and match everywhere after one rolling reboot. |
| A flag for "has never transferred" | A rebalancing sets it on half of the fleet until the next restart. |
| The time since the holder's last transfer, against the client's silence | A client that wakes up reads old bytes as new, and heartbeat datagrams say nothing about one session's connection. |
| The holder's count of transfers, in its heartbeats and in its Witnesses frames | Chosen. It needs no clock at the client. |

The holder states a count to its clients only when all those transfers have ended, and a Redirect would precede that frame on the same connection. If a witness has the same count, no other gateway can have the session, and the search ends with the first of its three queries.

The objection to the flag was a missed heartbeat. So the first transfer of a series sends one at once, and a witness answers only if it heard the holder within 5 s of the verdict. The first version relied on that alone, and lost sessions in two scenarios on separate processes:

| Fault | Result | Cause | Fix |
| --- | --- | --- | --- |
| One gateway is cut off. The holder gets SIGTERM while the clients' network is down, and exits within 150 ms. | 32 of 96 sessions lost, in 11 of 12 runs; none in 12 runs with the fix | That witness had no verdict, and a count less than 5 s old. Its denial counted both after the retirement and after a refused connection. | The client accepts such a denial only with the verdict on a crash, and not if it was away. |
| A control node is frozen with a full socket buffer. The holder transfers its sessions and is killed. | A wrong answer in both runs, and 3 of 12 sessions lost in one; neither in 3 runs with the fix | The node read old heartbeats as new, and kept that count with the verdict. | After 2 s without a heartbeat, a count is valid only once heartbeats have arrived for 1 s. |

What remains is a holder that begins its first transfer while it is cut off from that witness, and crashes within 2 s of the cut, before a client that was not away has the Redirect. Whole searches still follow a crash during a drain, and clients that have asked for failover.

The first fix also brought them back for a killed process, whose clients are reset before the verdict. With 18,800 such clients and 32 gateways, that had filled three client machines' links. So there the counts of three witnesses must agree, and any one's list starts the whole search. With fewer than six known nodes it is made anyway.

## A rejecting firewall

A RST and a refused connection used to end a session after two round trips. A firewall that rejects everything for a second sends the same packets.

| What else must hold | Judgment |
| --- | --- |
| A verdict | 3.4 s for each killed gateway, and no reset without a quorum. |
| Some other node answers | No delay, but wrong for a firewall that rejects only the gateway's address. |
| A witness has missed the gateway's heartbeat | Chosen. It takes 400 ms, since heartbeats are 250 ms apart. |

The clients of a killed gateway were then reset after 0.43 to 0.72 s in the failure tests, so each reconnect starts that much later. If no witness answers at all, 4 s of refusals still count. Otherwise the clients of a cluster whose processes were all killed would wait for 12 hours.

## A gateway of 19bcf43

Its sessions cannot reattach, and hung for 10 minutes after a new address. The deleted code sampled the NAT's addresses. The replacement has one rule: the gateway answers queries from another address for 5 s while the session stays silent. If only the address that the gateway sees has changed, the kernel must also retransmit twice in vain during that time, since a NAT may have a pool. Both cases took 8 s in the test. After a long outage the kernel's backoff delays the second case, which the samples had avoided.

## What the tests found

- **A session from a fallback ticket could never reattach.** The client took the gateway's name from the certificate, and a resumed connection has that of the lost gateway. It showed only when `Info` began to use the same name.
- **The successor crashed** at the end of a session that had arrived with its result. Only a transfer during an outage, in a half-closed state, gets there.

## Not changed: `Close` under a pool's lock

net/http calls `Close` under its Transport's lock, and `Close` returns nil only when the guest has acknowledged every byte and the FIN. A gateway could confirm the FIN of a paused VM instead, which would free the idle connections. That weakens the promise, and a request that times out still has unacknowledged bytes. Treating a `Close` that interrupts a `Read` as a pool's would do the same to every proxy. `DialContext` remains the answer.
