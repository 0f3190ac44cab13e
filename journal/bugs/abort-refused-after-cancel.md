# The source refused an Abort that the API allows

**Found by** the test that followed reports about similar systems.

**Symptom.** The destination's agent was killed after `Resume`, before the guest ran there. Its successor accepted `Cancel`, but the source refused `Abort`, and the sessions hung.

**Cause.** A source that learned of the `Resume` from a gateway or the directory acted as if its hypervisor had called `Detach`.

**Fix.** It forwards as before, but accepts `Abort` until `Detach`, a `Prepare`, or a location beyond the handoff's epoch. The ownership rule already lets it return.

**Cost.** None.

**Test.** `TestAbortFollowsAnAnnouncedResume` in `internal/host/placement`.
`TestEventsOutOfOrderAreRefused` expected this refusal, against the API's page. It now expects it after `Detach`.
