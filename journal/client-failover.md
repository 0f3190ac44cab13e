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
