# `connect` exited without ending the session of its failed dial

**Found by** the independent test of the fix for [abandoned dials](abandoned-dial-stays-open.md). 0.2.0 has it too.

**Symptom.** A NAT forgot the connection between the ticket and the Opened frame. `connect` failed after 7 s, and the guest kept its connection for 12 hours, although the client was online.

**Cause.** Early data makes that failure final, so the process exits. `Client.Close` waited only for the End frames that confirm a result, and the first repeat of this one was 2.5 s away.

**Fix.** `Close` also waits for the End of a `DialEarly` whose ticket has timed out, until 5 s after that timeout. Without that bound, a dial that had gone on to another gateway after the loss of a machine would delay the exit of a session of any length. `Dial` is unchanged: it tries another gateway, and its program goes on.

**Cost.** That error comes 2.5 s later (13.3 s instead of 10.9 s into the script, one run each), and 5 s later if the gateway is lost.

**Left.** A dial whose connection ends with a reset does not delay the exit, because that is how a gateway's crash looks, and its error would be up to 5 s late. If only the client has seen the reset, the session stays. That is from reading.

**Test.** `client.TestCloseWaitsForTheEndOfAnUnansweredEarlyDial`.
