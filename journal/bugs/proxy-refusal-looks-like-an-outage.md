# An open session reported a proxy's refusal as an outage

**Found by** the independent test of the clients.

**Symptom.** A proxy restarted with another password. The session sent the old one 18 times in 25 s, and after 5 s warned only that nobody answered.

**Cause.** A poll's error was used only to tell whether the gateway's port was closed.

**Fix.** The first refused poll of a gateway logs a warning with the proxy's status, and says that a wrong password can lock the account. The warning about the network is left out while that refusal stands.

**Not fixed: the rate.** These options were judged by reasoning, and not built.

| Option | Judgment |
| --- | --- |
| No request after the first refusal | A proxy whose directory server restarts refuses a right password too. The session would be lost. |
| A long wait after the first refusal | After the proxy's restart, the gateway keeps the session for only 10 s, and a failover has 30 s. |
| A long wait after 30 s of refusals | About 20 requests have left by then, so the account is already locked. A session that has survived would continue late. |

**Tests.** `client.TestRefusalOfTheProxyIsNamedOnceAndTheSessionContinues`. `commands/proxy-refusal-is-retried.sh` remains an expected failure.
