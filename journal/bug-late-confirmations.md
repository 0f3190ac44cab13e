# Hosts that answered over 1 s late prevented a verdict

**Found by** the measurements of [cold-start.md](cold-start.md).

**Symptom.** A dead gateway had no verdict after 30 s while most hosts were starved, unless the quorum without hosts was available.

**Cause.** A confirmation expired 1 s after its query, so a later one had expired on arrival.

**Fix.** A confirmation also lasts for one round trip after its arrival. One that takes 3 s or more gets no extension, because its query may be from an earlier suspicion. Nothing changes for round trips of up to 0.5 s.

**Cost.** With slow hosts, the confirmations of one quorum can be some seconds apart. Each witness has still not heard the suspect for 3 s, nor has the observer since it asked.

**Still open.** The verdict takes up to two of those round trips, so the resets come later than 5 s. Hosts that answer 3 s late still prevent it.

**Test.** `TestLateConfirmationsMakeAVerdict`, on a simulated clock. It was not tried with starved processes.
