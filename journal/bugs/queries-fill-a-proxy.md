# One idle session's queries filled a proxy

**Found by** the independent test of the clients.

**Symptom.** The path from a tinyproxy to one gateway dropped packets. One session sent four CONNECT requests a second, each of which held a slot. After 25 s the proxy served nobody. A refused password was repeated as often.

**Cause.** Queries through a proxy had no budget.

**Fix.** They take the tokens of TCP queries. An answer, a prompt failure other than a refusal, or an unreachable proxy returns the token. The first poll after a reset needs none, since the gateway then waits only 10 s. A search does not ask the silent holder for the list.

**Cost.** After an outage beyond the proxy, a session continues up to 8 s late, and each lost witness beyond four delays a reset by 8 s.

**Open.** While the proxy's whole uplink is down, a client with three brokers still sends five requests in 8 s. A refused password is still repeated at that rate, [with a warning](proxy-refusal-looks-like-an-outage.md).

**Test.** `TestUnreachableGatewayTakesFewSlotsOfAProxy` in `client`.
