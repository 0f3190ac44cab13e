# `forward` keeps the session of a closed program

**Found by** the independent test of the clients.

**Symptom.** A client closed, and its idle guest kept the socket. `drain --wait` had not returned after 200 s.

**Cause.** A close and a half-close send the same FIN, and only a failed write told them apart.

**Failed attempt.** e93c01a closed the session when the local socket's keepalive failed, and the drain returned after 137 s. The independent test of that fix showed that it reset a busy server which accepted a job 150 s late, and that `connect` then exited with 0. A late guest and an idle one send the same packets. The attempt was undone, since a drain's deadline can end the session.

**Test.** `scenarios.TestKnownBugForwardKeepsTheSessionOfAClosedProgram`.
