# The guest of a client that was killed while it attached got no reset

**Found by** the independent tests of mobility and of recorded histories.

**Symptom.** `connect` was killed in the round trip after its Attach frame. The guest had no reset after 60 s, instead of 10 s.

**Cause.** The gateway ignored a RST before the client's first Ack, because a live client reset an unanswered connection itself.

**Fix.** The client [keeps such a connection open](../end-confirmation.md#a-rst-before-the-first-ack), and says so in its Attach frame. A RST then starts the reattach timeout. With a round trip of 200 ms, the guest was reset 10.2 s after the kill.

**Limit.** The long timeout remains for a client of 0.2.0, and for one that already keeps two unanswered connections.

**Tests.** `client.TestUnansweredAttachKeepsItsConnectionAsStated` and `session.TestReattachmentScripts`, which also has the cases of a sleeping client and of an old one.
