# A restore on new machines readmitted removed nodes

**Found by** the independent tests of the store and of upgrades.

**Symptom.** After a restore on replaced control machines, a gateway and a host that had been removed since the backup registered with their old certificates and carried sessions.

**Cause.** Control nodes took removals back only from their own `revocations.json`. They ignored other nodes' lists on purpose, since one gateway could then revoke every node ([revocation.md](../revocation.md)).

**Fix.** Each control node signs the stored revocations as one list, again after each change of its credentials, and sends it in the feed. Gateways and hosts save it, and replace it only with a list that includes it. A node whose stream lacks an entry presents the list. The control node verifies it and repeats each removal, but only for the records of revoked certificates, so a name that was enrolled again keeps its sessions. For that, a gateway's registration now has its certificate's issue time.

**Cost.** Each removal sends the whole list to every node, which writes one more file. A control node on a restored store registers no gateway in its first 1.5 s, so that the reports come first.

**Left.** Until a node with the list reaches a control node, a removed node is accepted there. The adoption then ends it. A list whose signer has expired or been revoked proves nothing; its holder logs the removals to repeat.

**No safe default closes that.** With new control machines and every other node down, a removed node presents exactly what the same node would without its removal. The store could only refuse both. Waiting for every node of the backup never ends if one is lost. Waiting for a majority stops a recovery from the loss of most machines, and a removal need not have reached a majority. Neither was built.

**Tests.** `TestRemovalOutlastsARestoreOnNewMachines`, `TestReportedRemovalsNeedAControlSignatureAndKeepLaterEnrollments`.
