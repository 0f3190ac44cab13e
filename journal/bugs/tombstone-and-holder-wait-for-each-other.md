# A guest was never reset, because two tombstones waited for each other

**Found by** seed 300900 of `TestFailovers`. No real run has shown it.

**Cause.** A session's first gateway had tried a failover whose answer never came, so its tombstone had a term that no agent had granted. It followed the real holder, which later moved the session at that same term to a gateway that died. The holder's search waited for the first gateway's reset. That one ignored the search, since its term was not higher.

**Fix.** A tombstone stops following a gateway that searches for the session, whatever the terms. A search is always safe. This replaces a narrower rule for equal terms.

**Test.** `deterministic.TestTombstoneAndItsHolderDoNotWaitForEachOther` runs that seed.
