# A port that closed during an upgrade in place dropped SYNs

**Found by** the independent test of the published services.

**Symptom.** After a drain during the transfers, 12 of 13 connections timed out, also after the undrain.

**Cause.** The old process kept duplicates of the listeners for a failed upgrade. So the sockets still listened, with a filter that dropped each SYN.

**Fix.** The new process reports the ports that it has closed every 50 ms, and the old one closes its duplicates. If the upgrade then fails, it opens those ports again. A `shutdown` of the listener was rejected: after a signal to either process, it would refuse the clients that the other one should accept.

**Test.** `TestPortThatClosesDuringAnUpgradeRefuses` in `test/published`.
