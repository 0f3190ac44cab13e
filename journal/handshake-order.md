# The agent delivers a handshake in order

This continues [syn-cookies.md](syn-cookies.md). Figures are from Linux 7.3 on three cores of a shared machine.

## Problem

The probe behind a handshake's ACK had three costs that 19bcf43 lacked. They showed with SYN cookies, an accept queue of 3, a stateful firewall, 5% loss, and 20% each of duplication and of reordering by 30 ms.

1. Some sessions first opened a connection that was reset before its first byte.
2. 3 of 8,640 hung before their first byte.
3. The benchmark's `accept_backlog` was a third slower.

## Options

| Option | Result |
| --- | --- |
| A probe with an old acknowledgment number, so that its RST is invalid for netfilter and the handshake needs no repeat | Reasoned. A request socket resets it too, so `TCP_DEFER_ACCEPT` needs a second kind of probe. And if it overtakes the ACK, its RST is valid after all. |
| That probe only after a SYN-ACK that looks like a cookie | Reasoned. Linux adds a secret offset to the timestamp that holds the cookie's options. |
| A probe without the ACK flag, which a listener ignores | Reasoned. A socket ignores it too, and netfilter finds it invalid. |
| Ignore the RST, and repeat the ACK | Reasoned. The RST has closed netfilter's entry, which then expires after 10 idle seconds. |
| **The agent drops what is out of order** | Chosen for the first cost. |
| **A new handshake after 2 s without an answer** | Chosen for the second. |
| **The SYN after a refusal has the ACK's intervals** | Chosen for the third. |

## Order

Packets are reordered in the tunnel, and not in the guest's device. So until the guest answers, the agent drops a probe before its ACK, an ACK after the listener's RST for it, and the ACK of an abandoned handshake. The gateway repeats ACK and probe after 20 ms anyway.

| Build | Sessions | Empty connections |
| --- | --- | --- |
| Before | 4,320; 12,960 | 257; 803 |
| After | 4,320; 1,620 | 6; 0 |

The rest was not traced. Two ways remain by reading: a duplicate of the ACK that passes before the agent has read the RST, and a migration within the handshake. This state is in no handoff, because an old record must never drop a stream's segment.

## The hang

It did not recur in 25,380 sessions of the old build, with two rates of accepts. So the one earlier capture was staged against netfilter: between the SYN-ACK and its ACK, a RST arrives, and then a duplicate of the SYN, which the listener drops. Netfilter awaits a SYN-ACK that never comes, and finds every ACK invalid. The old build carried no byte for the test's 20 s, and the new one takes 2.1 s.

Two guesses were wrong. A RST with the number of an abandoned handshake did not close the entry, so the staged one has the current number. And **repeating the handshake did not end the hang** by itself. By its source, netfilter restarts an open handshake only for a higher sequence number, and ours are lower for the sake of TIME-WAIT. So the gateway first resets its last eight handshakes, any of which the firewall may track.

No payload precedes the answer, so no request can be read twice. The cost is an empty connection for a guest that freezes for 2 s within that one round trip. A pause restarts the 2 s, and a host that sends no receipt postpones their end.

## A full accept queue

A refused session waited for SYNs at 100, 300 and 700 ms, where 19bcf43 repeated its ACK at half of its age. The SYN after a refusal now has those intervals. The request p99 of `accept_backlog`, in three runs of each build:

| 19bcf43 | Before | After |
| --- | --- | --- |
| 532 to 535 ms | 680 to 759 ms | 540 to 550 ms |

## A cookie without timestamps

Such a handshake gives Linux no RTT sample, so its first timeout is 3 s. The agent copied segments only after a sign of loss, which that timeout was. It now also copies a guest's first flight if that has no timestamps. A lost first reply took 3.2 s before, and the test's limit is 2 s.

Copying everything for 10 s after such a SYN-ACK was rejected, since a busy server without timestamps would always pay for it. The rule uses the handshake's record, which ends after two minutes. From then on [only the first segment](bugs/late-first-reply-has-no-copy.md) is copied.

## Tests

`scenarios.TestHandshakesPassAFullAcceptQueueAndAFirewallOnAFaultyNetwork`, `tcp.TestHandshakeThatAFirewallHasForgottenIsRepeated`, `conntrack.TestHandshakeIsDeliveredInOrder` and `scenarios.TestLostFirstReplyOfACookieWithoutTimestampsIsRepeated`.

## A late refusal after a split handshake

`TestHandshakeWithTwoInitialSequenceNumbers` failed in 3 of 20 processes that shared one core, each with 8 runs. The packets showed that the guest's answers lagged behind the short repeats. The RST for the cookie then arrived after the last repeat, just before the answer of the socket with the other number. The gateway repeated the handshake, and so reset a connection that the server had accepted and written to.

The end of the repeats says nothing about their answers. Now the guest must also have refused each other SYN-ACK. If it stays silent, the 2 s limit for ignored probes applies. With that rule, none of 20 such processes failed.
