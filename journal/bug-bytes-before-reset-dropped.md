# A reading client lost the bytes before a guest's reset

**Found by** the review of the journal.

**Symptom.** A slow reader got only a part of the bytes that the gateway had acknowledged before the guest's RST.

**Cause.** Three fixed timeouts: 10 s in the gateway, 250 ms in the library and 300 ms in the commands.

**Fix.** The gateway's 10 s restart when the client takes bytes. The library keeps the bytes before `connection_reset` readable. The commands wait until their output has not progressed for 10 s. A first version still lost bytes, because its RST discarded the local socket's send queue; the commands now wait for that queue too. Other failures keep the short timeouts, for P3.

**Cost.** `Read` reports such a reset only after the buffered bytes, and `connect` with a blocked stdout after up to 10 s. Progress shows only in steps of credit or of a TCP window, so a reader that needs over 10 s for one step is still cut off.

**Tests.** `scenarios.TestSlowReaderGetsTheBytesBeforeAGuestsReset`, `client.TestLateReaderGetsTheBytesBeforeAGuestsReset`, `session.TestScripts`.
