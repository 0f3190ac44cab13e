# One in three backups fails while one member's disk is slow

**Found by** the independent test of the operator's tools: 20 to 23 of 60.

**Cause.** The client moved to another control node only after the HTTP status 503. A streaming call carries its error in a response with the status 200.

**Fix.** The refusal has a header, which the client treats like a 503. The status itself stays, because a client that knows no other node would lose the error's text.

**Test.** `TestRefusedBackupIsRepeatedAtAnotherBroker`.
