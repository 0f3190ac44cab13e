# The echo test waited for ever after a slow handshake

**Found by** a CI run, in which `TestEchoThroughSnapshots/gVisor` had 524,232 bytes acknowledged and none echoed after three minutes. About 1,000 repeats did not show it.

**Cause.** The guest's window was full, so no program had read the connection, and the log's times put the handshake at 5.8 s. After 2 s without an answer, a gateway resets its handshake and repeats it. The server can then first accept a connection that is reset before its first byte, which docs/known-issues.md lists as a limit. The test's server accepted only one connection.

A silence of 3 s after the SYN-ACK gives the same symptom with each of the three guests. It first seemed to need gVisor, because the test began its silence at the guest's first packet, which need not be the SYN-ACK, and did not check that a second handshake followed. The log of the CI run lacks the handshake's packets, so that it had this cause is an inference, as is a wait for a CPU as the cause of its silence.

**Fix.** The test's server accepts one further connection if the first is reset before its first byte, and no earlier than 2 s after the start. Any other failure, and every check of the stream, is as before. The product is unchanged.

**Test.** `tcp.TestEchoAfterAnAnswerThatIsLateInTheHandshake` begins its silence at the SYN-ACK, and requires a second SYN with another sequence number and a second accept.
