# After a CA replacement and a restore, a dead gateway process gets no verdict

**Found by** the independent test of the operator's tools. The process stayed `unavailable`, `gateway drain --wait` did not end, and the control node logged `verdict refused` 18 times a second.

**Cause.** The control node retired the first CA before the other nodes, and signed the verdict again. They ignored that signature, because theirs was still valid. Later they answered each silence query of the restored control node with the invalid one, instead of a confirmation.

**Fix.** A node keeps the signature with the newer certificate, if the content is the same. And a verdict whose signature is invalid answers a silence query as a confirmation, so that a quorum can issue a new one. The second rule also covers a signer that has expired or was removed.

**Tests.** `mesh.TestVerdictKeepsItsNewestSignature` and `mesh.TestVerdictWithAnInvalidSignatureConfirmsASilence`.
