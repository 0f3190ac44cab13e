# A client could have its key exchange computed without a slot

**Found by** reading the code; see [admission.md](../admission.md#known-limits).

**Symptom.** A handshake released its slot when it wrote a HelloRetryRequest, or needed a second record of the ClientHello. The key exchange then ran outside the limit on concurrent ones, and outside the tenants' turns.

**Fix.** Until the server has written its ServerHello, each further input waits for another slot in its tenant's queue.

**Cost.** Such a handshake counts two or three times against the rate.

**Related.** [A copied hint](copied-hint-takes-handshakes.md) has the other limits of that entry.

**Test.** `TestEveryKeyExchangeHoldsASlot`.
