# Finding a broker and a gateway that answer

## Problem

`ovgate connect` is a new process each time and knows nothing about the brokers' health. A killed node refuses at once, but a frozen one accepts the TCP connection and says nothing.

## Options

| Option | Result |
| --- | --- |
| One at a time, with a timeout | Reasoned: a timeout that a slow link survives costs seconds for a third of all connections. |
| All at once | Reasoned: three times the handshakes, in a stampede too. |
| Start the next after 300 ms of silence | Chosen. Measured below. |

With one of three control nodes frozen, nine runs of `ovgate connect` took 15 to 16 ms five times and 316 to 317 ms four times. With all running, the mean of 20 was 15 ms.

Three things are not hedged. A refusal by admission control ends the attempt, since asking the others multiplies an overload. Only one ticket is presented at a time, so the guest never sees two connections. A management mutation goes to one broker, which a hedged `GetIdentity` selects.

A `Client` reuses its HTTP/2 connections. `Options.FreshBrokerConnection` turns that off so that a load generator costs the brokers what separate processes would.

## Verdict queries

A session arms its socket's read deadline, so a healthy one needs no timer of its own and no scan. Silent sessions are grouped by incarnation, and one goroutine asks for the whole group. With 3,000 sessions in one process and one of three gateways frozen, its 951 sessions were reset 3.06 s after the signal, and no other session was.

## Trusting the CA at login

`login` has an address and a token. Trust on first use would hand the token to whoever answers, and a fingerprint is a second thing to distribute. The broker stores the token's hash, so it returns the CA with an HMAC keyed by that hash. Tokens are random, so the code cannot be searched offline.

## Handshakes after an outage

During a partition each attempt has SYNs outstanding toward all three brokers. At its end all three connect within a second, and each ran a TLS handshake until one request had finished. A hedged attempt now waits between its TCP and TLS handshakes while another one's handshake is younger than the hedge delay. In a test, that makes three ClientHellos one. Its effect on a stampede was not measured alone.

## A process that falls behind

We suspected that each late session asks for a verdict. It does not: the queries were already shared for each incarnation, and a probe needs 5 s of silence. But a read deadline also passes while the process is too busy to read, so a process that was 0.5 s behind could start queries about every healthy gateway, at 28 sockets a second for each. The last 50 ms of the silence now have a read of their own, which finds the waiting heartbeat. A test reproduces the false query with a scripted socket. We did not reproduce the overload of the run toward a million sessions, so this may not be its cause.

## An address change that did not happen

A starved fleet run reset 130 sessions with "the client's address has changed". The generator's queries leave from another address than the session, and the reset was spared only by an ACK within 6 s. A late process sends its probes late or never, so the missing ACK proved nothing. A test whose socket blocks its writes reproduces that.

The reset now needs the kernel's own evidence from `TCP_INFO`: a timeout in one sample, at least two in a sample 5 s later, and no ACK in between. Probes are sent whenever another address is seen. The alternatives were only reasoned about:

| Evidence | Why not |
| --- | --- |
| Unacknowledged segments and `tcpi_retransmits` alone | Without its source address a socket transmits nothing, and only `tcpi_probes` grows. |
| `tcpi_backoff` | It also grows behind the zero window of a live peer, whose ACKs clear `tcpi_probes`. |
| One sample with timeouts and an old ACK | After an idle period, 0.6 s of loss would suffice. |
| A new retransmission after the network's return | Before Linux 6.15 the next one can be 120 s away, and the promise is 15 s. |

So one false reset remains possible before Linux 6.15: behind a NAT with several addresses, after an outage whose backoff outlasts the 5 s. Other systems still go by the address alone.

## A verdict that 400 sessions missed

In a run with 120,000 sessions, a gateway froze 100 ms after the control plane's outage began. 29,564 sessions were reset in time and about 400 after up to 11 s, when the outage ended. That is one worker's share of one incarnation. The shared queries went to the witnesses of the session that fell silent last, and a session that is still opening knows only the brokers. An empty list no longer replaces another.

## Gateways that fail in turn

Four dials of the second soak failed although a gateway was ready ([independent-check.md](independent-check.md)). All were of the client with 1.2 s of connect latency. Its hedge delay is 2 s, so a frozen first offer costs it 4.4 s. The audit logs give the sequences, in seconds from the start:

| Dial | Sequence | Staged on 2755965 |
| --- | --- | --- |
| 17992 | Frozen offer; accepted at 4.4 during a pause; that gateway is isolated; the attempt's deadline at 9.8 | Fails |
| 85664 | Frozen offer; accepted at 4.4 during a pause; that gateway is isolated, and ends itself at 11.2 | Passes |
| 44386 | Accepted at 1.2 during a pause; that gateway ends itself at 6.9; the next accepts at 8.1 during another pause and is killed at 10.0 | Passes |
| 63721 | Accepted at 1.2 during a pause; a freeze, and its verdict at 6.6; the next gateway refuses at 7.9, because the ticket's broker has restarted | Passes |

The staging is harsher than the soak in one point: its broker keeps offering the frozen gateway. Two sequences without a pause also failed on 2755965: a frozen offer followed by a gateway that falls silent with the ticket, and three freezes in turn.

Excluding the wait for a lost gateway, as for a pause, would leave only what remained when the ticket was sent, which can be nothing. So the loss restarts the timeout. The limit of three restarts is for a fleet that accepts tickets and never answers.

A dial also waited 4 s for its last offer after another had refused. It now requests new offers after 1.2 s, or longer if its latencies are long. We reasoned against that limit for all handshakes, because a new process on a slow path has no estimate yet, and would abandon its first two attempts.

## A dial that never returned

In one starved run, a client process never finished. There was no goroutine dump. Reading found one way: if the context was cancelled just after the attempt's deadline, the cancellation's callback had been stopped, the timeout's path saw the context's error, and neither ended the session. The dial then waited for that end, and the guest kept the connection. A test reproduces that, but does not prove that it was this run's cause.
