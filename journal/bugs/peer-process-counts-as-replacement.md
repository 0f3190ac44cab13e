# A client took the other process of an upgrade in place for its gateway's replacement

**Found by** the independent check of the clients' history.

**Symptom.** A connection was reset between the handover and the finish. The old process answered the poll, and the client ended a session that the new one had.

**Cause.** Any answer from another incarnation at the holder's endpoint counted as proof of the holder's end.

**Fix.** If that incarnation still hears the holder, its answer only starts a search. This also protects clients whose gateway runs 0.2.0.

**Test.** `TestAnswerOfAProcessThatHearsTheHolderEndsNoSession` in `client`.
