# A replaced file changed its owner

**Found by** the independent test of the clients.

**How it showed.** `config-ssh` run by root left a user's file owned by root with mode 0600. It also replaced a dangling symbolic link.

**Cause.** The atomic replacement creates a new file.

**Fix.** The new file gets the previous owner where the process may set it, and a dangling link is refused. A hard link is still split, which an atomic replacement cannot avoid.

**Test.** `atomicfile.TestWriteKeepsTheOwner` and `TestWriteKeepsADanglingLink`.
