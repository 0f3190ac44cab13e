# The independent check expects an isolated gateway to survive

**Found by** the extended run with seed 915313.

**Symptom.** The cluster with partitions reported 15 lost sessions. Their gateway was alone on one of three sides, none of which had a quorum. It ended after 4.1 s because it heard no other node, as the guarantees require.

**Cause.** `findLosses` counts only a losing side, and there is none without a winner.

**Fix.** A gateway that is alone on its side counts as lost. That also obliges it: its clients must be reset within 5 s. Without a quorum no host gets a verdict, so its guests have 5 s from the partition's end. Every run now has such a partition.

**Evidence.** A new history of that seed had 23 violations under the old rule, and none under the new one. On a build whose gateway never ends by itself, the new rule found 20 late clients and 8 late guests.
