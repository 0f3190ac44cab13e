# Hosts that answered over 1 s late prevented a verdict

**Found by** the measurements of [cold-start.md](../cold-start.md).

**Symptom.** A dead gateway had no verdict after 30 s while most hosts were starved, unless the quorum without hosts was available.

**Cause.** A confirmation expired 1 s after its query, so a later one had expired on arrival.

**Fix.** A confirmation also lasts for one round trip after its arrival, up to 3 s, unless its host objects meanwhile. One whose round trip exceeds the suspect's silence gets no extension: its query is from an earlier suspicion, or the observer was frozen. The first version compared with 3 s instead, so later hosts still prevented the verdict. Nothing changes for round trips of up to 0.5 s.

**Cost.** With slow hosts, the confirmations of one quorum can be some seconds apart. Each witness has still not heard the suspect for 3 s, nor has the observer since it asked.

**Still open.** The verdict takes up to two of those round trips, so the resets come later than 5 s. No host can confirm before 3 s of silence, so a slow enough answer misses any limit.

**Tests.** `TestLateConfirmationsMakeAVerdict` and `TestOutdatedConfirmationMakesNoVerdict`, on a simulated clock. The first had required that a round trip of 4 s gives no verdict, to exclude the queries of an earlier suspicion. The second checks that directly. Real processes with that round trip reach a verdict too.
