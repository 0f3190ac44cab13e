# A client that was killed while it changed gateways lost its last bytes

**Found by** the review of the documented limits.

**Symptom.** A client sent 30,000 bytes and its FIN just after the commit, and died. The guest got none of them, and a reset.

**Cause.** The previous holder discarded its input after the freeze, since the client resends that to the successor.

**Fix.** The holder keeps up to 64 KiB and the Fin frame, and adds them to its report of the connection's end. The successor takes them if the client has not attached, and its stream is still at the report's offset. The guest then got all 30,000 bytes and EOF, in two runs of two.

**Cost.** A live client also ends that connection, so up to 64 KiB of each upload cross to the successor in vain.

**Left.** A whole window of up to 16 MiB would wait in front of other sessions' snapshots, on every transfer of an upload. A successor could ask for the rest when its client stays away, but a drained holder has exited by then. Bytes that the client accepts between the Redirect frame and its attachment exist only in its memory, as in any outage.

**Tests.** `loop.TestClientThatIsKilledAfterTheCommitKeepsItsLastBytes` and `TestLateInputBeyondItsLimitIsAPrefixWithoutAFin`.
