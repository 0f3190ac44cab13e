# A session whose guest has closed survives only one failover, and none after a transfer during a pause

**Found by** the independent check of the mobility fixes.

**Symptom.** Both FINs had passed, and the client read the reply late. The second crash, or the first after a transfer during the VM's pause, ended the session with "the VM's host has no record of the session".

**Causes.**

- A successor repeats the FIN, which the guest answers with a RST. The agent deleted the connection at that RST, and its record with it.
- A successor without a guest leg sends no claim, only one notice. The host of a paused VM dropped it, so the record named the first gateway, whose denial ended it.

**Fix.** After both FINs, a RST without the ACK flag leaves a connection that has a record. An abort has that flag, and still ends it. The successor sends its notice to both hosts of a migration, which hold it for a minute and apply it when the record arrives. It also repeats the notice with its heartbeats, until four have followed the resume.

**Tried first.** The repeats alone passed a test that waited for them, but not the script that had found the bug: heartbeats are 2 s apart, and it killed the successor 1 s after the resume.

**Left.** A notice has no acknowledgment, so the session is lost if each one before the successor's crash is.

**Tests.** `TestSessionOfAClosedGuestFailsOverTwice` and `TestSessionOfAClosedGuestFailsOverAfterATransferDuringAPause`.
