# The independent check expects an isolated gateway to survive

**Found by** the extended run with seed 915313.

**Symptom.** The cluster with partitions reported 15 lost sessions. Their gateway was alone on one of three sides, none of which had a quorum. It ended after 4.1 s because it heard no other node, as the guarantees require.

**Cause.** `findLosses` counts only a losing side, and there is none without a winner.

**Not fixed.** The rule is unchanged, so that seed can still fail.
