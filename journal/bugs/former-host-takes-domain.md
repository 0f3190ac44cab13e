# A domain's former host could take it at any later time

**Found by** the review of the journal.

**Symptom.** 35 s after a migration, the source attached the VM at the next epoch. The directory moved the VM there.

**Cause.** The previous owner's right to abort, and with it the spare grant of its offer, last until the new owner states a higher location. An idle domain stated none before its next migration.

**Fix.** 30 s after it has written its own offer, the owner raises the epoch above both. The delay keeps the gateways' second resume out of the repair of the guest's timers. The ownership rule is unchanged, so older nodes accept the location.

The test also showed that a source which still forwards reported success for a refused attachment. It took the refusal for a departure under its earlier offer.

**What remains.** Those 30 s, and a domain whose agent has lost its files within them. Under plain QEMU and the API, the source may take the VM back at any time, and the destination never learns that it will not. See also [the key in the XML](offer-key-in-xml.md).

**Cost.** One more location for each libvirt migration, at which a gateway retransmits what is in flight. A `virsh migrate --xml` with the previous host's offer then needed the source's agent, which [a fallback grant](revoked-offer-needs-source.md) has corrected.

**Test.** `TestFormerHostCannotTakeADomain` in `test/qemu`.
