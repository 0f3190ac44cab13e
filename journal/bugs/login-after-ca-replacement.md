# `login` refused valid tokens after a replacement of the CA

**Found by** the independent test of upgrades.

**How it showed.** In three ways: once the signers of the stored rotations had expired, after a restore from before the replacement, and after 32 replacements.

**Cause.** The client verified a rotation's signer at the present time, and accepted at most 64 rotations because its search was quadratic. Only the store had the rotations.

**Fix.** The client verifies each rotation once, without the signer's dates, and accepts 4,096. `ca add` signs its rotation offline into `rotations.json`, which control nodes add to the store.

**Cost.** A stolen control key of a token's CA, together with a backup, can now pass the login proof after its expiry too. Released clients keep their two limits.

**No fix is possible** for the login proof of a token of 0.1.0. Such a token names no CA, and the cluster has only its hash, so whatever a broker can prove, the holder of a backup can. Refusing those tokens would lock out their users. A backup with only a hash of that hash would leave the restored brokers without a proof too, and earlier versions could not restore it. Control nodes share no other secret that could encrypt it.

**Test.** `pki.TestPinFollowsManyRotationsWhoseSignersHaveExpired` and `controlplane.TestTokenLogsInAfterARestoreFromBeforeAReplacementOfTheCA`.
