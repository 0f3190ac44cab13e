# A stale half-closed entry dropped every SYN on its port

**Found by** the independent test of fault histories, as a regression. After an agent's restart, a session on a reused gateway port hung for 6 to 120 s.

**Cause.** The fix of `duplicate-syn-after-handoff.md` took any SYN on a half-closed entry for a duplicate if it did not know the connection's own. After a restart, an entry can look half-closed although its connection has ended.

**Fix.** That rule is removed. The SYN's number now moves with the VM (`duplicate-matches-syn-cookie.md`), and only a SYN with exactly that number is dropped.

**Cost.** A handoff from an earlier version has no such number, so a duplicate then reaches the guest, as it did in that version.

**Test.** `conntrack.TestStaleHalfClosedEntryPassesANewSYN`.
