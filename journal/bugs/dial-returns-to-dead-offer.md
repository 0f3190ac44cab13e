# A dial spent its time on a dead gateway with void tickets

**Found by** a run of `TestFleetKeepsPromises`.

**Symptom.** A client whose connections take 1.2 s got `ingress_unavailable` after 10 s, although two gateways and two brokers worked.

**Cause.** Its first offer's machine was lost, and the issuer of its tickets restarted, so the other two gateways refused them, after 3.2 and 4.4 s. The client then waited for the first offer again. The [longer attempts for slow paths](long-round-trip.md) let that last until 8.4 s, and the second attempt had too little time.

**Fix.** Once in each dial, the client asks a broker again instead of returning to the offers that have failed or were silent. Later attempts do return to them, or a fast gateway that refuses would hide a slow one that works.

**Rejected.** Ending the attempt at that particular refusal needs a new cause on the wire, and any other refusal has the same effect.

**Test.** `client.TestNewTicketsPrecedeOneReturnToASilentOffer`.
