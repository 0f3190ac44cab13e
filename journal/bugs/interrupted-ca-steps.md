# Interrupted `ca` steps were wrong or could not be repeated

**Found by** the independent tests of upgrades and of the operator's tools.

**How it showed.** After an interrupted `ca add`, `ca activate` and `ca retire` succeeded and kept the first CA. After an interrupted `ca activate`, a repeat refused a node whose key did not match its certificate. `init` replaced `ca.pem` if the CA's key was kept offline.

**Cause.** Two certificates without a next key looked like a completed activation. Reading a node's role needed a matching key. `init` looked only for the key.

**Fix.** The later steps require that the issuing CA is the last in `ca.pem`. The role comes from the certificate alone. `init` also refuses a directory with enrolled nodes.

**Test.** `pki.TestNodesOfAdjacentRotationStepsTrustEachOther`, `enrollment.TestActivationCanBeRepeatedAfterAnInterruption` and `TestInitializeKeepsACAWhoseKeyIsOffline`.
