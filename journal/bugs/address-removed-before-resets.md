# An ending gateway left its published clients without a reset

**Found by** the independent test of the published services.

**Symptom.** After a second SIGTERM, or the isolation of every gateway, 2,800 to 4,900 of 5,000 idle clients got no RST.

**Cause.** The incarnation deleted its public address within 50 ms of its end, while the loops still closed sockets. Their RSTs had no route. Each close also queued a removal, which the backups applied.

**Fix.** The address stays, and is renewed without an announcement, until the loops and the handshakes have closed their sockets. An ended incarnation sends no update, so the backups repeat those resets. Beside another process of the machine it leaves all its addresses to expire, since that one may hold them too.

**Test.** `TestSecondSignalResetsEveryClient` in `test/published`. It has no backup, so only the reproduction script covers the end of the updates.
