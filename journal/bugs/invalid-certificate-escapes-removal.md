# A host with an invalid certificate escaped its removal

**Found by** the independent test of upgrades and certificates.

**Symptom.** `node remove --force` succeeded for a host whose certificate had expired or was from a retired CA. Its sessions continued, and new ones opened.

**Cause.** The mesh verified the peer's certificate and looked for `ErrRevoked`, but the chain's error came first.

**Fix.** The mesh compares the certificate's name and issue time with the revocations, without verifying it again. That covers control nodes as peers too.

**Cost.** One more parse of a certificate for each new peer.

**Test.** `TestRevocationRemovesPeerOfARetiredAuthority`.
