# One damaged disk destroyed or changed all three replicas

**Found by** the independent test of the store.

**Symptom.** One flipped bit in one member's database made all three members panic and delete their intact replicas, or gave all three a wrong record. A zeroed sector at a running leader put a restarted follower in a crash loop.

**Cause.** Every start copies a replica, and nothing in the database had a checksum. The inspection only walked the pages. Old replicas were deleted before etcd had run on the new one.

**Fix.**

- Each member records one checksum of the whole content for each revision, in the replica's file `checksums`. It is a sum over the keys, updated from etcd's in-memory events. Each entry also bounds the Raft index of its revision, which exposes a damaged applied index.
- The inspection checks the B+ trees and etcd's metadata, replays the history and compares each revision. It runs at a start, on both sides of a copy, before a listing or backup, before a follower accepts a Raft snapshot, and every minute.
- A running member that finds damage closes its store. The next opening replaces the replica by the usual rules.
- The replicas of the last successful start stay until another start has a quorum.

**Rejected.** A checksum in each record misses vanished keys, and every record written by an older member or before the upgrade. It would also change the record format. etcd's corruption check raises a persistent alarm that stops the cluster. bbolt's `Tx.Check` panics on its own goroutine when the file has no stored free list, so the page check is ours.

**Cost.** A start reads the database four times, and a running member once a minute. A member keeps a hash for each key in memory, appends 36 bytes for each revision, and syncs that file at most once a second. The recovery protocol has two optional fields and one more path. Records and backups are unchanged.

**Limits.** A replica written by an older version has no checksums until its first start, so only its structure is checked. After a power loss, the last second's revisions may have none. Between two inspections, etcd can itself read a damaged record for a watch that is behind. A transaction's conditions [are verified](damaged-revision-changes-outcome.md).

**Tests.** `internal/control/store/damage_test.go`: bit flips and zeroed sectors in the database and the log, on leaders and followers, running and stopped, and 900 seeded random ones.
