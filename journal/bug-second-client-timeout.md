# A guest that only wrote waited for a second client timeout

**Found by** the independent test of [the delivery of complete uploads](bug-late-resets-after-a-guests-fin.md).

**How it showed.** A client ended an upload that the guest did not read, and vanished. With a client timeout of 4 s, a guest that kept writing was reset after 9 s, and an idle one not at all. 4926c63 reset both at the timeout, and discarded the upload.

**Cause.** A guest gets one client timeout from its first write that nobody reads. The session counted only the writes after it had given up the client.

**First fix.** Writes during the client's outage counted too. That left an idle guest, and one that the outage had blocked, without the promised reset.

**Fix.** The client timeout resets the guest in every state, as in 4926c63. The rules for writes during the outage are gone. An upload still waits without limit after a client's EOF or RST.

**Conflict.** An ovgate client that times out is told so, and never has a success. A published client that has closed behind a firewall that drops keepalives sends the same packets as one that half-closed and vanished: its upload, a FIN, and nothing. The first is promised a late read, the second its guest's reset, and a guest's closed window takes no byte before that reset. The documented outcome of the client timeout decides, as it does for an incomplete upload or a complete download. By default that is after 12 h, or 10 min if the guest has sent a byte or its FIN. `stream/closed_client_behind_firewall.py` shows it.

**Tests.** `scenarios.TestClientTimeoutResetsAGuestWithAnUnreadUpload`, `scenarios.TestGuestThatOnlyWritesIsResetAfterOneClientTimeout` and `session.TestScripts`.
