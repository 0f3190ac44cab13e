# `forward` discarded a guest's stream without limit

**Found by** the independent test of the clients. 4926c63 reset the guest at its first write, and [lost the upload](bug-forward-dropped-complete-upload.md).

**Symptom.** A program uploaded 1 MB and closed. The guest only wrote. After six client timeouts, the session still held up a drain.

**Cause.** The gateway saw a live client, so its limit for orphaned sessions did not apply.

**Fix.** The command resets the session once the guest has written for the gateway's client timeout without reading. A gap counts for a tenth of that at most, since it may be a pause. The tester's guest is reset after 12 s, with a timeout of 10 s.

**Left.** Once the whole upload is at the gateway, the command calls `Close` and sees no more writes. A limit in the gateway would also end the delivery that the library's `Close` promises, so the command would need a way to leave in order.

**Test.** `cli.TestDiscardingEndsOnlyIfARunningGuestDoesNotRead`.
