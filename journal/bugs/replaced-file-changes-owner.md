# A replaced file changed its owner

**Found by** the independent test of the clients.

**How it showed.** `config-ssh` run by root left a user's file owned by root with mode 0600. It also replaced a dangling symbolic link.

**Cause.** The atomic replacement creates a new file.

**Fix.** The new file gets the previous owner unless others may write to its directory, and a dangling link is refused. The first version kept any owner, so a user who had created the path in `/tmp` received root's backup. A hard link is still split, which an atomic replacement cannot avoid.

**Test.** `atomicfile.TestWriteKeepsTheOwnerOutsideSharedDirectories` and `TestWriteKeepsADanglingLink`.
