# Resets took 5.7 s if the first backup failed too

**Found by** the independent test of access.

**How it showed.** The first backup was lost 2.7 s after its gateway. The second one reset the clients after 5.5 to 5.7 s.

**Cause.** The second backup took the address only when the mesh had not heard the first for 2.5 s.

**Fix.** It also takes the address if no other backup has announced it within 400 ms of the verdict, or for 900 ms since, and gives it up at the next such announcement. That covers a first backup without the verdict or without its public link too.

**A wrong test.** Its first version lost both machines within a millisecond of a handshake, which only the first backup had confirmed. A handshake waits for one backup by design, and the other's update follows within 50 ms.

**Cost.** Two backups can hold the address for a moment. Both only send RSTs.

**Tests.** `published.TestResetsOutlastTheLossOfBackup1` and `TestResetsOutlastTheLossOfBackup2`.
