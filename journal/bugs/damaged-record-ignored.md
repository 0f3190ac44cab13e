# A record that did not decode was ignored

**Found by** reading the code behind the independent test's damaged replicas.

**Symptom.** With an external etcd, which has none of our checksums, a damaged revocation counted as absent, and the control node stayed ready.

**Cause.** The mirror logged the error and continued with an empty record.

**Fix.** The mirror applies nothing after a damaged record, refuses requests with its key, and lists the store each second until it is intact. A record also counts as damaged if its content has another key, since an empty value and many flipped bits still decode. A restore makes the same check.

**Cost.** One damaged record stops new sessions until an operator acts. Damage to another field of a record in an external etcd stays undetected.

**Test.** `TestDamagedRecordStopsAnswersUntilItsRepair`.
