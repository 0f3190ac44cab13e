# Clients with only IPv6

**Problem.** Brokers and gateways bound only IPv4, and brokers hand out IPv4 literals by default. DNS64 cannot help with a literal, so even a network with NAT64 could not connect. The options were compared by reasoning.

## The listeners

| Option | Verdict |
| --- | --- |
| A second TCP and UDP socket for IPv6 | Each needs its own accept loop, admission queue and handover in an upgrade. |
| Only TCP on IPv6 | The kernel would answer a verdict query with an ICMP error, which a client takes for a refusal. |
| **One dual-stack socket each** | Chosen. Existing files with `0.0.0.0` gain IPv6. IPv4 peers arrive as mapped addresses, so one function converts them before logs, cookies and injected ACKs see them. |

The heartbeat cookie has 16 bytes, with an IPv4 endpoint in them, and clients of 19bcf43 expect that size. An IPv6 client gets none, and keeps the heartbeat frames, as one behind a proxy does.

## Finding a gateway

For a fleet with both families, an operator advertises a name. A second, detected address in each registration was considered. It would have to travel in offers, redirects, witness lists, searches and fallback tickets, and a machine often has several IPv6 addresses of which one is meant.

For an IPv4 fleet, the client builds the NAT64 address itself (RFC 7050). That sits in the dialer, so every kind of endpoint gets it, UDP included. It starts only after a dial has failed and the routing table has no route, so an IPv4 client does no more work than before. The wait for the prefix ends after 0.5 s while the lookup continues, because a laptop between networks has no route either.

A session that loses its IPv4 address continued through tayga and dnsmasq, with a network-specific prefix. That change has no new source address for the old route, so the client notices it by silence, after 2.5 s and not 0.2 s.
