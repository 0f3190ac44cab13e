# A session whose guest has closed survives only one failover, and none after a transfer during a pause

**Found by** the independent check of the mobility fixes.

**Symptom.** Both FINs had passed, and the client read the reply late. The second crash, or the first after a transfer during the VM's pause, ended the session with "the VM's host has no record of the session".

**Causes.**

- A successor repeats the FIN, which the guest answers with a RST. The agent deleted the connection at that RST, and its record with it.
- A successor without a guest leg sends no claim, only one notice. The host of a paused VM dropped it, so the record named the first gateway, whose denial ended it.

**Fix.** After both FINs, a RST without the ACK flag leaves a connection that has a record. An abort has that flag, and still ends it. The successor repeats its notice with four heartbeats while the VM runs.

**Left.** If that successor dies before a notice has arrived, in the pause or within a heartbeat of the resume, the session is lost. The first gateway could name it, but removes its tombstone right after the verdict, because it has no guest to reset. `TestKnownBugClosedGuestsSuccessorDiesDuringThePause` shows it.

**Tests.** `TestSessionOfAClosedGuestFailsOverTwice` and `TestSessionOfAClosedGuestFailsOverAfterATransferDuringAPause`.
