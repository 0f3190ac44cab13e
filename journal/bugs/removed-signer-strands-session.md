# After a replacement of the CA and the removal of two nodes, an open session verified no gateway and no verdict

**Found by** the independent test of the operator's procedures. 0.2.0 did not have it.

**How it showed.** A session was open while the CA was replaced. Later, `node remove` removed its gateway of that time, and the store member that had first seen the second CA. Once the client knew both removals, it got no `gateway_lost` for a frozen gateway in 40 s. After a reset of its connection, it repeated `certificate signed by unknown authority`, and neither continued nor ended. Each showed in 2 of 2 runs.

**Cause.** The client keeps its first CA, and had two proofs of the second: its gateway's statement, and the stored rotation. It rightly discards what a removed node has signed. The store kept only the first document for each rotation. That was a member's, because members sign at `ca add`, and get `rotations.json` only at `ca activate`. The document in that file, whose key `ca add` has discarded, was stored only after a restore.

**Fix.** A valid document of `rotations.json` replaces a member's in the store, and nothing replaces it in turn (`pki.Rotation.Supersedes`). The feed passes it to the gateways, which already replace a document with the same content. The client is unchanged, so it trusts no key that it did not trust before. A control node of 0.2.0 writes only absent documents, so the two versions do not overwrite each other. One upgraded control node also repairs the documents of earlier replacements that its file has.

**Rejected.** Letting the client keep a proof from a node that is removed later would let a stolen key introduce a CA.

**What remains.** A replacement by a version before 0.2.0 has no document in the file, and one whose `rotations.json` was not copied to any control node has none in the store. A gateway proves only the last two replacements, and the client starts from the CA that it had at the session's start, so docs/roaming.md now says how that limit counts.

**Test.** `control.TestOfflineRotationReplacesThatOfAMember` and `pki.TestOnlyAValidOfflineRotationSupersedesThatOfANode`. With real processes, the session continued after the reset, and ended with `gateway_lost` 3.3 s after the freeze, in one run each.
