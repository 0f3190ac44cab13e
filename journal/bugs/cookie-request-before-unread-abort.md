# A request is read twice before the agent has read the guest's abort

**Found by** the independent test of the core. 4926c63 has it too.

**Symptom.** With `tcp_syncookies=2`, a server that aborts right after its read, and 67 restarts of the agent, the server read 2 to 5 of 35,000 requests twice. It did not show with the default setting.

**Cause.** A new agent delivers a request and its retransmission about 1 ms apart. In two captures, the guest's ACK and RST fell between them, presumably still in the TAP device's queue. So [the record](cookie-request-repeats.md) did not exist yet.

**No fix in the agent.** At that instant, this guest looks like one whose full accept queue has dropped the request, and which needs the retransmission unchanged. Changing every copy would reset that guest's sessions. Reading the device first, or a minimum interval between copies, only narrows the race, because a real guest takes its packets at any later time. A direct connection has the same race. No code was tried.

**Test.** `datapath.TestKnownBugRetransmissionPrecedesTheUnreadAbort`.

**Fixed since** in the gateway: [no payload has a cookie's numbers](../syn-cookies.md). `tcp.TestRequestIsReadOnceAfterAnUnseenAbort` has replaced that test.
