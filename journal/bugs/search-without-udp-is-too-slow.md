# A client without UDP loses or does not find its moved session

**Found by** the independent test of the clients.

**Symptoms.** At a round trip of 1 s, the search never succeeded. At 0.3 s, a client that had been stopped during its gateway's orderly restart ended a live session with `gateway_lost`.

**Causes.** Each query of a search waited two round trips for its datagram before it tried TCP, which left too little of the round's timeout. And the answer of a new process at the holder's endpoint started the short timeout of a crash, although no witness had yet reported the holder's transfers.

**Fix.** Unless datagrams have passed, TCP follows after 125 ms. After a replacement, the search has 4 s until a witness has missed the holder or has its verdict.

**Cost.** If a crashed gateway restarts at once and no other node answers, the reset takes 4 s instead of 0.5 s.

**Tests.** `client.TestSearchFindsTheSessionOnASlowRouteWithoutUDP` and `TestReplacedHolderEndsNoSearchBeforeAWitnessAnswers`.
