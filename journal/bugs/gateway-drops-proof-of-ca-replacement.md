# A client that sleeps through two replacements of the CA sometimes cannot reattach

**Found by** the independent test of the store's fixes, with the control plane down. The client repeated `certificate signed by unknown authority`.

**Cause.** A gateway keeps four documents, and lost a necessary one in two ways:

- Control nodes can sign and store the same document at once. The gateway compared signatures, so each copy took one of the four entries.
- It sorted the documents by their signers' certificates. One certificate signs the end of one replacement and the start of the next, so after a third replacement a snapshot's order decided which of those stayed.

**Fix.** A document replaces one with the same content and issuer, as in the store. The documents are sorted by the CA that they add.

**Test.** `TestStapledRotationsProveTheLastTwoReplacements`.
