# Former members counted in verdict quorums

**Found by** the independent test of the store.

**Symptom.** After a restore from three members to one, frozen gateways got no verdict.

**Cause.** The restore kept the records of the former control nodes, and running gateways and hosts never forgot a control node. Each counted as a silent witness.

**Fix.** The restore deletes the records of control nodes that are no members. At each heartbeat of the feed, a gateway or host forgets the silent control nodes that its stream has not listed. A member that has not registered yet still counts, through `member_count`.

**Cost.** None. A store that an earlier version has restored still needs `ovgate node remove`.

**Test.** `TestFormerMembersCountInNoVerdictQuorum`.
