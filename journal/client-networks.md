# Clients on laptops and behind proxies

A trial as a developer found faults that no test on loopback shows. Each now has a test on machines made of namespaces (`test/deployment/laptop_test.go`) or in `test/commands/forward_test.go`. The figures are single runs of those tests against fc94469.

| Input | fc94469 | Now |
| --- | --- | --- |
| First connection through `forward` after an address change | 9.2 s | 1.5 hedge delays (450 ms) and a handshake, by design; the test allows 4 s |
| One broker name, whose first address is frozen | `login` fails | One hedge delay |
| The proxy answers 403 or 407, three brokers | 36 to 39 requests for `connect`, 96 to 111 for `vm list` | At most 3 |
| Local resets while the VM is paused | The sessions stay until the resume | They end at the next poll, every 250 ms |

## Stale pooled connections

The 9 s were HTTP/2's ping: 5 s of silence and 4 s of timeout. Hedging did not help, since every broker's pooled connection had the old address.

| Option | Verdict |
| --- | --- |
| No pool in `forward` | Two round trips and a handshake more for every session |
| Compare the route's source address before each request | No delay, but blind to a change behind NAT |
| Hedge on a fresh connection | One handshake for each waiting dial when brokers are slow, which is the stampede |
| Close the connections after a silence | Breaks a mutation in flight |
| Chosen: replace the set of connections if a reused one was asked and none has answered anything | One replacement for all waiting dials. A single frozen broker does not trigger it, because the next one answers first. |

Only the chosen option was built.

## Names

`net.Dialer` moves to the next address only if TCP fails, and a frozen process's kernel accepts. A hedge inside the dial would have left a pooled connection on a broker without quorum. So each address became a broker, with its own penalty. Behind a proxy, the client may have no DNS, and the proxy may allow only names, so there the name stays whole; `login` also stores each node's own address.

## Local resets

A Linux socket reports a reset once, to whichever call comes first, and then reads as EOF. The first idea, an empty write as a poll, would therefore have turned aborts into clean ends. That led to an older fault: when the download's write took the error, the upload read EOF and sent the guest a FIN. `localConn` now checks each EOF. A reset after the peer's FIN (`EPIPE`) is no abort: a program that writes and exits during a pause causes one at the next keepalive, and its bytes must arrive. For the same reason, a connection that is closed in order keeps its session until the resume. The poll runs only while no read is pending, so idle sessions have no timer.

## A login under a running `forward`

`forward` rereads the token. After a login to another tenant, the same local port led to that tenant's VM of the same name. Tokens are opaque, and the old one has often expired by then, so `forward` asks for its tenant at the start, and names that tenant with every later token. A login to another cluster with the same tenant and VM names is still followed, since it looks like a finished replacement of the CA.

## Port 443

An upgrade starts a second process at a port offset, which such a proxy refuses. Passing the listener between processes would also need the UDP verdict queries and the broker's reachability check to reach the right incarnation, and a rollback to fc94469 could not use it. One address for each process needs no code, and the test runs it behind tinyproxy.

## A suspended laptop

Checked with default flags: ten clients were stopped, their link was taken down and its address removed for 11.5 minutes, and their VMs migrated meanwhile. They continued 8 s before the network returned.

| Session | Result |
| --- | --- |
| Eight idle ones (`connect`, `forward`, `ssh`, also with `ServerAliveInterval`, and with input before the network's return) | Echo within 40 ms of the return |
| The guest printed one line | `client_timeout`, as designed: it is not idle |
| Its VM was deleted | `client_timeout`, and `gateway_lost` after a 70 s outage. Both are wrong. |

The gateway discarded the Reset frame after 30 s. A query for the cause would need a record of ended sessions and a new message. Instead the socket now stays for as long as the idle session would have, and TCP delivers the frame. A drain and `session delete` still close it; see below.

A second run of 12 minutes, with that change and with heartbeats by subscription, gave `vm_gone`, and an echo within 20 ms on all nine other sessions. That included the guest that had printed a line 30 s into the outage, probably because a subscribed session's silence starts to count later.

### A drain or a deletion during the outage

The returning client got a RST or a verdict, and reported `gateway_lost`: in all nine sessions of the three new test cases, although no gateway had failed.

| Option | Verdict |
| --- | --- |
| Keep the socket, as for a deleted VM | Gives the exact message. But a drain must end, and a deleted session would keep its descriptor and its row for 12 h. |
| A record of ended sessions, and a query for it | It goes with the drained process, so the control plane would have to store it |
| Chosen: the verdict's `retired` flag, and after a RST one query to the gateway itself | No new state or message, and it works with gateways of fc94469. The code is right; the message for a running gateway lists three possible causes. |
| Ask only a broker, and take "no verdict" for "alive" | Wrong for 3 s after a kill, in a session that has just had an outage |

Only the chosen option was built. The query must not happen when a gateway with 20,000 clients is killed, so it needs an outage of 10 s. The time since the last frame does not show one, because a subscribed session gets a frame only every 30 s. The client therefore uses the time since its last heartbeat of either kind, or, since the monotonic clock stops in a suspend, the wall time since the last frame minus that interval.
