# A copied hint took all of a tenant's handshakes

**Found by** the review of the journal; see [admission.md](../admission.md#known-limits).

**Symptom.** Whoever had seen a tenant's TLS server name could keep that tenant's queue full, so that its own clients were refused.

**Cause.** The hint is plaintext, and a tenant's queue was in arrival order.

**Fix.** Within a tenant, IPv4 addresses and IPv6 subnets take turns, and the one with the most waiting connections is refused first. Evictions still go by age.

**Cost.** While a tenant's queue is full, the clients behind one NAT get one address's share.

**Still open.**

- An eavesdropper with as many addresses as the queue has entries, which is at least 128. Released clients send nothing before the key exchange that it could not copy.
- A flood above the accept loop's rate. The tenant is known only after the accept, so more loops would only raise that rate.
- A client that sends beyond its credit fills its socket's buffer until the loop reads it. Only a locked buffer would prevent that. It was not tried for TLS legs: on published ones it [stalled clients](published-small-writes-stall.md), and the fix for that was a window of 64 KiB.

**Tests.** `TestCopiedHintTakesNoOtherAddressesTurn`, and the expected failures `TestKnownBugCopiedHintFillsTheQueueFromManyAddresses` and `TestKnownBugClientFillsItsSocketBeyondItsCredit`.
