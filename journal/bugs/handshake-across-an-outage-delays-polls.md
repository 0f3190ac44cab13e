# After an outage of the downlink, sessions stalled for 4 s more

**Found by** the independent test of the last fixes. The [pacer](../client-congestion-control.md) caused it, and no release has it.

**Symptom.** Packets toward a client were dropped for 7 s. Its sessions continued 4.2 to 4.4 s after the network's return. With 0.2.0, or with both directions cut, that took 0.2 to 0.4 s.

**Cause.** The client's query to a broker dialed during the outage, and its SYN arrived. A repeated SYN-ACK echoes the timestamp of the first SYN, so the kernel measured a round trip of 3 s. The pacer took that for a queue, and sent the next poll only after the sample had decayed.

**Fix.** The client cannot tell such a handshake from one that has waited in a queue, so it asks. The sample lets the next poll leave, and counts only until a newer request is answered. A queue delays that answer too. The sessions now continue after 0.3 to 0.5 s.

**Cost.** At most one more poll for each gateway and each handshake of a second or more.

**Test.** `client.TestSlowHandshakeDelaysPollsOnlyIfTheNextAnswerIsLate`.
