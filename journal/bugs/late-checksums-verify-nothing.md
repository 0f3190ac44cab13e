# A member installs a damaged Raft snapshot while the sender's disk is slow

**Found by** one failure of `TestRaftSnapshotThatItsReceiverDamagesIsDetected` on a busy machine. With a delay of 8 s in the first write of the checksum file, it failed in two of three runs.

**Cause.** The goroutine that computes the checksums also syncs their file. While it waited for the disk, the latest writes had no checksum, so the sender's verification and the receiver's passed whatever they contained.

**Fix.** A verification first waits up to 10 s for the checksum of the current revision, and otherwise fails without calling the replica damaged. So a copy from a member with a slow disk can take one sync longer.

With a delay of 5 or 8 s and the fix, the test still failed once in 48 runs. Its isolation takes up to 100 ms, in which the follower can get enough entries to need no snapshot. That is the probable cause, and the test now waits for the isolation.

**Test.** `store.TestWriteWithoutAChecksumPassesNoVerification`.
