# While a host's disk hangs, one deletion of a VM stops all of that host's reports

**Found by** the independent test of the operator's tools.

**Symptom.** A VM that migrated to the host stayed `paused` in the directory, and was unreachable once its former host had stopped.

**Cause.** The deletion's write held the mutex of the deletion files. When the directory confirmed the deletion, the only reporter waited for that mutex to remove the file.

**Fix.** The removal runs in its own goroutine, as it already did after a gateway's refusal. A deletion that is confirmed no longer takes the mutex either.

**Test.** `TestConfirmedDeletionDoesNotWaitForTheDisk`.
