# A deleted session stayed open for a slow reader

**Found by** the independent test of the clients. 4926c63 did not have it.

**Symptom.** For over 60 s after `session delete`, `forward` kept delivering its buffer and accepted writes that reached nobody.

**Cause.** The client [delivers the bytes before a guest's reset](bytes-before-reset-dropped.md), and took every `connection_reset` for one.

**Fix.** Only `CauseGuestReset` counts. It derives from the Reset frame's message, which all releases end alike; a new field would lose those bytes behind an old gateway.

**Test.** `client.TestLateReaderGetsTheBytesBeforeAGuestsReset`.
