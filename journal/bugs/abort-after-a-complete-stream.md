# `AbortAfterWrites` after `CloseWrite` resets nothing

**Found by** the independent test of the clients. No release has the method.

**Symptom.** The call waited for as long as the guest did not read, although its description gave the guest 2 s.

**Cause.** After a FIN, its close_notify alert means `Close`.

**Behaviour kept.** After a sender's FIN, nothing may discard its bytes, and `forward` relies on this wait for a program that has closed with unread input. A reset after 2 s, or a return after 30 s, would lose that upload. The description now has the case, which has no test of its own.
