# A drain, or SIGTERM during an upgrade in place, reset published clients that the gateway had accepted

**Found by** the review of the documented limits.

**Symptom.** A client of port 443 whose TLS handshake was not complete got a RST. So did the clients of any public port that a new process accepted just after SIGTERM, although the old process was about to accept again.

**Cause.** The gate refused at once, but the listeners closed up to 250 ms later, and a handshake takes round trips. A terminating process also exited without regard to them.

**Fix.** A drain has two steps. The gate refuses ovgate's clients, which try another gateway, while the public listeners close and their accepted connections are admitted. Only then does the gateway report the drain's revision, or exit. So no session starts after `gateway drain` has returned, as before.

**Rejected.** Admitting those connections after the confirmation, and counting them for `--wait`, would have weakened that promise.

**Limit.** The command would otherwise wait for any stranger's idle connection, for up to 12 s. It waits 2 s, and a slower handshake is still reset. The kernel also resets a TCP handshake that is in flight when its last listener closes.

**Cost.** `gateway drain` and the exit after SIGTERM take about 0.2 s longer on a gateway with a public address.

**Tests.** `published.TestDrainAdmitsAnAcceptedClientOfTheSharedPort`, and `inplace.TestSignalBeforeTheFinishResetsNoNewClient`, which failed in one of two runs before.
