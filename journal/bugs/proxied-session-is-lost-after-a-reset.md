# Behind a proxy, a reset and an outage of 5 s lose a session

**Found by** the independent test of the clients, at a round trip of 300 ms: 3 to 5 of 6 sessions in each of three runs. 0.2.0 loses none.

**Cause.** The budget for TCP queries allows two polls, and then one in 8 s. That poll and the handshake did not fit in the gateway's `reattach-timeout` of 10 s.

**Fix.** For 10 s after a reset, a proxied client polls at least every 2 s. That takes up to four more of the proxy's slots.

**Test.** `client.TestProxiedClientPollsUntilTheReattachTimeout`.
