# Port 443 for every service

**Problem.** A published service had a port such as 31276 and no TLS. Users expect `https://NAME/`, and the ports did not suffice for 40,000 VMs.

## The name

A wildcard certificate covers one label, so `SERVICE.TENANT.ZONE` would need a certificate for each tenant.

| Option | Verdict |
| --- | --- |
| `SERVICE--TENANT.ZONE` | Not built. Names may contain the separator, and two of 63 characters do not fit a label. Worse, a tenant's name can be used again, by a deletion or a restore. A name would then need all that a port has: a quarantine, the gateways' saved uses and their adoption. And no quarantine outlasts a bookmark or a cookie. |
| A random label for each publication | Not built. It never repeats, but `unpublish` or a restore would lose the URL. |
| **`SERVICE-TAG.ZONE`, with 60 bits from the tenant's ID** | Chosen. The tag's fixed length makes the join unambiguous. It needs no state, so a restore has nothing to lose. Two of 6,000 tenants share a tag with a probability of 2 in 10^11, and the store then still refuses a name that is in use. |

A tenant that 19bcf43 stored has an ID that follows from its name. So two such tenants of one name, of which one exists only in an old backup, would share a tag. Any tenant created since has a random ID.

Both modes use the same name, so a change of the mode keeps the URL.

## Mixed versions

The stored port is 0, and the feed has a record type of its own. With 443 in either, a node of 19bcf43 would serve one tenant's service to all clients of that port. An old control node ignores the mode in a request, and would publish without TLS, so the command also sends port 443, which such a node refuses. A new one refuses the mode until all control nodes know it, because an old one would confirm to gateways that no publication has changed.

A bitmap tells a broker which ports a gateway has, but 20,000 names do not fit a report. So each name has a sequence number, and a gateway reports the greatest that it has applied. The service's store revision was the first idea. It changes with each backend, and would take every gateway out of DNS for a moment.

## The handshake

The limits of the client listener already gave fair turns, eviction and size limits, so `admission.NameController` reuses them. It has its own budget, of half the size: one shared budget would let a flood from the Internet evict ovgate's own clients. A client waits up to 2 s for a key exchange instead of 200 ms, since a browser tries no second gateway after a reset.

The SYN gate cannot limit by tenant on this port, so an overloaded gateway refuses after the ClientHello.

## The terminated leg

| Option | Verdict |
| --- | --- |
| A goroutine for each session, with a socket pair to a plain leg | Not built. It takes three descriptors, and hides the client's window and resets from the session. |
| Kernel TLS | Not built. It needs a kernel module, and crypto/tls does not export its keys. |
| **A plain leg whose handler decrypts** | Chosen. The receive buffer, the window and the timeouts are the plain leg's, unchanged. |

A session asks a lost client's leg whether its stream was complete and how many bytes remain. With TLS, only the plaintext tells. So the leg decrypts all that the socket holds at that moment, which the receive buffer bounds.

A FIN without `close_notify` is a reset toward the guest. Many clients close that way, and a FIN would give web servers quieter logs. But anyone on the path can forge a FIN, and a truncated upload would look complete.

## Measurements

All ran on 4 cores of a machine with a load average of about 100, so the times are rough.

One Linux guest and two gateways, with the client on the same cores, alternately three times. Every byte was compared.

| Figure | `terminate` | A port of its own |
| --- | --- | --- |
| Sessions a second, with 32 clients and full post-quantum handshakes | 1,867; 1,691; 1,527 | 6,336; 5,113; 4,182 |
| One session's echo, Mbit/s in each direction | 2,070; 1,986; 2,334 | 3,355; 2,728; 3,605 |

Beside four sources that left 4,400 handshakes a second unfinished, on another service, 2,481 sessions all succeeded, and the slowest took 22 ms.

`bench --fleet named_services` has 20,000 services with two backends each, and three gateways. Their 8,000 health checks a second take about 2.6 of the 4 cores, mostly in the simulated guests.

| Figure | Five runs | With spread health checks |
| --- | --- | --- |
| Publishing all, s | 30; 33; 37; 30; 33 | 37 |
| One client, from the DNS query to the echo, p50 in ms | 4.7; 4.5; 6.1; 5.9; 4.9 | 17 |
| The same, p99 | 104; 130; 114; 66; 91 | 339 |
| 64 clients, sessions a second | 550; 366; 417; 395; 333 | 278 |
| The same, p99 in ms | 1,378; 1,485; 1,427; 1,405; 1,462 | 1,525 |
| Failed sessions of 20,000 | 0; **20**; 0; 0; 0 | **1** |

The one failure was the limit of 5 s. Of the 20, only the first was logged, and it was no timeout. The cores were saturated, so a refusal for overload or for an unheard host is likely. That is not proven, and the next three runs, which printed the reasons, had none.

Three later runs logged every failure. Two had none. The third shared its cores with other tests, and 37 of 20,000 sessions failed: 35 were refused as `overloaded`, one as `ingress_unavailable`, and one reached the limit of 5 s. So the 20 were probably refusals for overload too.

## What an independent test found

**A lost client's input escaped the memory budget.** The leg decrypts what the socket holds, and its next heartbeat found the socket empty and released the window's reservation. The plaintext stayed for up to 10 minutes. The reservations of a drained socket now last until the session ends.

**Python lost requests, but not through the RST for a bare FIN.** That was the first guess. A client sent a POST of 10 to 30,000 bytes and closed at once, without `close_notify`. With TLS 1.2, or with `TCP_NODELAY`, the guest's server got all 45. With TLS 1.3 and Nagle's algorithm it got 5 of 15. The likely cause is the unread session ticket, for which `close` sends a RST and discards the unsent bytes. Disabling tickets should end that, but costs every browser its resumptions, and an HTTP client reads its response. They stay on.
