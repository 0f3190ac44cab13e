# Replacing the CA, and removing a node

## Problem

Daemons reloaded their credential files, which looked like rotation. Reading the code for a full CA replacement showed four gaps:

1. A registration was signed once, when its process started. A node that starts after the old CA is gone refuses it. The same happens two years after a plain renewal, when the old certificate expires.
2. A client verifies verdicts with the CA that it had at its start. A shell that is older than the new CA would ignore the verdict on a frozen gateway, and hang until the client timeout.
3. etcd reads its CA file once.
4. `ovgate host delete` removed a record, but not the host's ability to register again or to introduce itself with a Hello.

## Choices

Only the chosen options were built. The others were reasoned about.

| Gap | Chosen | Rejected |
| --- | --- | --- |
| 1 | Hosts and control nodes sign again at each reload. Any control node signs a gateway's registration again if its certificate is not the current one of some control node; that rule keeps three nodes from overwriting each other. A mesh keeps the signature with the newer certificate. | New incarnations: they end sessions, or make the rotation wait for a drain without a limit. |
| 2 | While `ca.pem` has two certificates, the gateway's witness frame carries them. The client uses them for verdicts only, which a gateway may sign anyway. It costs nothing at other times. | Cross-signing: every signed document would need a chain, and the old key would vouch for the new one after a theft. Using the sent CAs for TLS: a gateway could then pose as a broker and collect tokens. |
| 3 | The member closes and reopens, by the ordinary restart rules. It postpones that while a peer completes no TLS handshake, because a restart beside a missing member waits for that member. | etcd's peer transport has no verification hook. Skipping verification is not acceptable. |
| 4 | A stored revocation: name and time. Certificates issued earlier are refused by every node's verifier. | A name that is retired for good: operators reuse host names, and a typing error would be permanent. Serial numbers: the offline CA's certificates are not all known to the control plane. |

The first form of the peer check used a TCP connection. A frozen process's kernel accepts one, so it became a handshake.

The first form of a gateway's removal broadcast its verdicts and then stored the revocation. The gateway could register a new incarnation in between. Both are now one transaction.

## Evidence

A session that exchanged 4 KiB every 20 ms through a renewal and a CA replacement had a longest gap of 333 ms, which was a migration's blackout of 300 ms (one run, on a loaded 32-core machine).

Three safeguards were each removed once, and `test/deployment` then failed:

| Removed | Result |
| --- | --- |
| New signatures on gateway registrations | A host enrolled after the rotation was heard by 1 of 3 gateway processes. |
| The CAs in the witness frame | A session from before the rotation had not ended 5 s after its gateway froze. |
| The revocation check | A removed host was accepted after its restart. |

A wrong guess: that no node would log a certificate error during a correct rotation. HTTP/2 connections to control nodes outlive the old CA. Each request now checks its certificate again, so each such connection fails once and is replaced.

## Not covered

Clients and the store's members do not receive revocations. A stolen gateway or control key needs a CA replacement.
