# Ending a session whose client has gone

**Problem.** A gateway waits 12 h for a client that can reattach. Independent tests showed three kinds of session that got this wait although no client would return: [an abandoned dial](bugs/abandoned-dial-stays-open.md), [a finished session](bugs/finished-session-stays.md), and that of [a client killed while it attaches](bugs/killed-while-attaching.md). One run of 150 s with faults left 58 of 1,409 sessions.

Open sessions rank above timely resets, so an option was rejected if it could end a session that a live client still has. The rejected options were judged by reasoning, and not built.

## A lost End frame

| Option | Judgment |
| --- | --- |
| A short timeout until the client acknowledges Opened | A laptop that reads Opened and sleeps has the session, and would lose it. |
| A short timeout once the client's TCP has acknowledged the result | A proxy acknowledges for a sleeping client, which would lose the reply and the result. |
| Repeat End only if its write fails | After a change of address, the write succeeds. |
| Take the gateway's RST for the confirmation | A NAT, or a holder that has passed the session on, sends the same RST. |
| Repeat End until an EndAck frame, always | A gateway of 0.2.0 never answers, and a gateway that evicts its sessions closes at once. Each such session would cost a handshake and a search of the fleet. |
| The gateway asks for it with EndRequest, unless it evicts the session | Chosen. |

An abort and a failed dial always need an answer, since the gateway has no reason to ask. A gateway therefore lists a session from its ticket on, and not only from Opened. Otherwise it would deny a dial that waits for a paused VM, and open it at the resume.

Dials fail most under overload, where further handshakes do harm. So the client first waits for twice its query timeout, and at least 2.5 s. It runs at most eight attempts for each gateway, and takes a late answer while it waits for its turn. This bound has not been measured on a saturated link.

## A RST before the first Ack

A client used to reset a connection whose Attach frame had no answer, so the gateway could not take that RST for a kill.

| Option | Judgment |
| --- | --- |
| The reattach timeout after any RST | A live client loses its session if its next Attach frame is lost, and an outage follows. |
| Count the RST only if the previous connection was reset too | The gateway closes that one itself, except in a transfer. A NAT's reset of it also makes a live client look dead. |
| The client gives up a connection with a FIN | Its kernel answers the late Attached frame with a RST. |
| The client keeps every unanswered connection | Unbounded descriptors on a path that passes only handshakes |
| The client keeps two, and states in each Attach frame whether it keeps that connection | Chosen. The gateway's rule is exact for old and new clients. |

## Cost

- Two empty frames and one more write at the gateway for each session. The client's socket stays open for one more round trip.
- `connect` exits one round trip later, and up to 5 s later if the network fails at that moment. Its stdout ends as early as before.
- Up to two more descriptors for a session whose Attach frames have no answer.
