# A late Redirect to a dead gateway delays the failover by 4 to 13 s, and can lose the session

**Found by** the independent test of the clients. 0.2.0 has it too.

**Symptom.** A session with failover moved while its client was away, and the successor then froze or lost its machine. The client returned, read the Redirect frame, and had the verdict within 0.3 s. It failed over so much later that it missed the 30 s: "the VM's host has no record of the session".

**Cause.** A failover waits for the running attempt, and that one waited for the dead gateway: 4 s for the prepared connection, and 4 s for a new one. The failover then chose among the previous holder's witnesses, which include the dead gateway.

**Fix.** A crash verdict cancels an attempt to that incarnation, and a failover never chooses its lost holder's endpoint blindly. If that leaves no witness, it searches. A search also finds a new process at that endpoint.

The cancellation is narrow on purpose. It spares an attempt to any other incarnation or to a witness, which may have the session. It also spares one to a retired holder, whose endpoint answers as the successor after a reload. Sessions without failover are unchanged, because their reset does not wait for the attempt.

**Measured** with 16 sessions for each client build in the same run, on a machine with a load average of about 60. Times count from the client's return.

| The successor, and the time from its fault to the return | Before | After |
| --- | --- | --- |
| Frozen, 26 s | 9.6 to 12.8 s, 10 lost | 1.6 to 2.3 s, none lost |
| Frozen, 10 s | 9.0 to 12.7 s, none lost | 0.6 to 1.4 s, none lost |
| Machine lost, 28 s | 3.8 to 6.8 s, 4 lost | 0.6 to 1.0 s, none lost |

**A regression.** The next independent test of the clients found that a client behind a proxy that passes only TLS, which cannot search, no longer reached a new process at the lost holder's endpoint. It lost all 24 sessions. If that endpoint is a witness's, a failover now dials it once, after the other witnesses and 2 s of an unanswered search. A client whose datagrams pass leaves it to the search. After a reload and after a transfer, all 12 sessions then continued within 4.2 s of the client's return. `client.TestFailoverWithoutASearchReachesANewProcessAtTheLostEndpoint` shows it.

**Tests.** `client.TestFailoverFollowsARedirectToADeadGatewayAtOnce` took 12.5 and 22.6 s of virtual time before the fix, against its limit of 1 s. `TestVerdictCancelsNoAttemptToAnotherGateway` fails if the verdict cancels every attempt.

**A second bug that this ends.** Behind a proxy that passes only TLS, the client tries a handshake with its silent gateway, and a failover waited for that attempt too. Its expected failure was written at the same time as this fix, and failed in every run once both were merged. It is now `TestProxyThatPassesOnlyTLSDelaysNoFailover`: with a frozen gateway, the failover begins after 3.6 s of virtual time, and after 7.1 s without the cancellation. Its case of a cut-off gateway passes either way. Neither was run with real gateways.

**Open: the dial of the lost endpoint can delay a failover.** The independent test of that dial found that a client without UDP, or behind an ordinary proxy, continues after 6.8 to 7.5 s instead of 4.8 to 5.2 s if its holder is frozen and the only other gateway starts during that dial (2 of 2 runs). A gateway that the search finds waits for the attempt. The dial stays, because without it sessions are lost behind a proxy that passes only TLS.
