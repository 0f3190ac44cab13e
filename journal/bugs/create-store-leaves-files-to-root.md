# After `ovgated create-store`, a control node with its own user does not start

**Found by** the independent test of the operator's tools, with the documented procedure.

**Cause.** Root's files stayed in a directory that the daemon's user owns.

**Fix.** A store that root creates or restores goes to the owner of the data directory, through an `os.Root`, since that user could plant links.

**Test.** `TestRootCreatesTheStoreForTheOwnerOfItsParent`.
