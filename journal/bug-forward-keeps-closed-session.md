# `forward` kept the session of a closed program

**Found by** the independent test of the clients.

**Symptom.** A client closed, and its idle guest kept the socket. `drain --wait` had not returned after 200 s.

**Cause.** A close and a half-close send the same FIN, and only a failed write told them apart.

**Fix.** The local socket's keepalive fails once the kernel has forgotten the closed one. The command now notices that, and closes the session. The tester's drain returns after 137 s, of which 60 s are the gateway's wait for the guest's FIN.

**Test.** `scenarios.TestForwardEndsTheSessionOfAClosedProgramWithAnIdleGuest`.
