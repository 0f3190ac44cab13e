# Writes at another control node starved an import

**Found by** the independent test of the store.

**Symptom.** Three writes a second at another node kept an import of 1,000 VMs, and a drain behind it, from finishing in 40 s.

**Cause.** Every catalog transaction conflicts with every other. The winner yielded for twice its own duration, and only if the loser's marker arrived during its commit. Address allocation also scanned the same occupied addresses for each VM, which made the loser slow.

**Fix.** A loser stores a reservation in the failed transaction itself. Other writers wait until it has deleted that, in the order of the reservations' revisions, and delete it themselves after 2 s. A transaction continues its scan at the address that it allocated last.

**Rejected.** One shared marker: two quick writers could take it in turn.

**Cost.** A conflict costs one more store write. A node that stops while it has a reservation delays catalog writes by 2 s, once. During a rolling upgrade, older nodes store no reservations, and new ones do not yield to them.

**Tests.** `TestSlowTransactionCommitsBetweenQuickOnes`, `TestReservationOfAStoppedWriterIsDeleted`.
