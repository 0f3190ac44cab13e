# Restarting a store member whose disk may be old

## Problem

Raft assumes that a voter keeps the entries it acknowledged and the votes it cast. A disk restored from an image, or an empty one, breaks that, and the node cannot detect it locally. There are two consequences. If members A and B confirmed a write, B returns with an old disk and A is down, then B and C form a quorum without the write. And a leader that remembers B's old position sends it a commit index beyond its log, on which etcd panics with `tocommit(1016) is out of range [lastIndex(469)]`. The second was reproduced, see "Evidence".

## Options

Only the last one was built. The others were rejected by reasoning and by reading etcd v3.7.4, not by measurement.

1. **Remove the member, add it as a learner, promote it.** This is etcd's documented procedure and was the starting design. Each restart needs three configuration changes, each with its own crash state. etcd admits one learner by default, so simultaneous rejoins queue, and an addition needs 5 s of connectivity unless the strict check is off. It does nothing for a cold start, which would need a second mechanism.
2. **Cold start with `ForceNewCluster` on the newest member.** It discards the log's uncommitted suffix, which can hold confirmed writes because the commit index is written lazily. It also passes through a one-voter cluster that confirms writes with one copy.
3. **Filter vote messages until the log is confirmed.** etcd has no hook for that, and receives most messages on streams that it dials itself. It also does not prevent the panic.
4. **Fixed Raft IDs, and repair the replica before etcd starts.** Chosen. The configuration never changes, so there is no intermediate cluster state: a rejoin is a download followed by one atomic rename.

## Design

The Raft ID is a hash of the member's name. The node serves a small recovery protocol on the peer port, and starts etcd only on a freshly installed replica (a log plus a database file). The replica comes from one of two sources. `planStart` chooses, without I/O.

**From the leader, after a barrier.** The leader commits a write B that it received after the node X started. X is not running etcd, so the quorum Q that holds B excludes X. X copies a log that contains B.

- Everything that X acknowledged to this leader precedes B, so X has it again, and the leader's record of X's position is not beyond X's log.
- A leader or candidate with a higher term that relied on X's earlier vote needs a member of Q. If that member voted before B, it would have refused B. If it votes after B, it refuses a log that lacks B.
- A deposed leader cannot commit B, and so hands out nothing.

**From the newest log, after every member has answered and none leads.** Logs compare by last term, then last index, as in an election. A log at least as new as one that holds a committed entry holds that entry too, so X regains every committed entry that survives on any disk. X takes the highest term that any member reports, and records a vote for itself in it, so it cannot vote twice in a term. Acknowledgments still in flight matter only to a leader, and no member is one. Each node decides alone; a member that already runs etcd without a quorum answers from its live log and need not stop.

The first start and a restore use the second rule: one member writes an initial replica with a random cluster ID, and the others find that it is the newest.

Details that came from reading etcd:

- A leader sends entries before it writes them, and any member may apply an entry before it writes it. So a status request checks leadership before it reads the log, and the barrier is two writes: the first is in the log when the second has been applied.
- The database's stored term can lag its stored index, because the two are updated separately. So the copy carries the log from its last snapshot record and never derives a position from the database.
- A 403 or 410 response makes the sender's etcd stop as "removed", so our refusals use 409 and 503.
- etcd's direct in-process client skips the interceptor that implements `WithRequireLeader`, and nothing waits for its requests before the database closes. The client uses gRPC over an in-memory pipe instead.

The override adds 2^20 to the term, so that the omitted member's log cannot win a later comparison. It does not fence an omitted member that is still running; the operator must stop it.

## Evidence

`TestRandomCrashes` runs members as processes under a write load. Each round kills a random subset with SIGKILL, gives a minority old or empty disks, and kills some again within 300 ms of their start. Seeds 2, 3 and 4, with 50 rounds each for 3 and for 5 members, verified 58,999 confirmed writes on every member. None was lost and no process exited by itself. Four copies were cut off in the middle of the database file and were retried.

Each safeguard was removed in turn:

| Removed | Result |
| --- | --- |
| A node trusts its own readable log | `TestRandomCrashes` fails with the `tocommit` panic. |
| A majority suffices for the comparison | `TestStaleMemberWaitsForTheOnlyCurrentMember` fails. |
| The barrier | **The crash and rolling restart tests still passed.** The test that should catch it stopped fixed members, whichever led. It now keeps the leader and stops both followers, and fails 3 times of 3 without the barrier. |

The argument above has not been model-checked, and no test loses unsynced writes or partitions the members.

## Cost

Every start copies the whole replica, even when the local one is current. Three members in one process on a shared 32-core virtual machine, 250-byte values, minimum / median / maximum of 15 runs in milliseconds:

| Records | Restart of all three | Restart of one |
| --- | --- | --- |
| 0 | 147 / 321 / 779 | 61 / 91 / 146 |
| 40,000 | 337 / 672 / 1,065 | 511 / 560 / 796 |
| 130,000 | 883 / 1,032 / 1,437 | 1,407 / 1,660 / 2,175 |

A first start of three took 153 / 327 / 712 ms. Skipping the copy for a current log would save at most the right-hand column, and would add a rarely exercised path to the code that guards the data; it was not tried.

If the leader has just lost its quorum, the barrier waits for its 3 s timeout before the node falls back to the comparison. That happened 72 times in the 300 rounds.

With 40,000 records and 10,000 writes a minute (five per migration at 2,000 migrations a minute), the database's used size stayed between 24,292 and 26,744 KiB from the third to the eighth minute, and the directory at 56 MiB. The file's allocated pages had reached 28,888 KiB at the sixth minute and then stayed there.

## Compaction

etcd starts its periodic compactor inside `NewServer`, and that proposes through a table that only `Start` creates. If the time between the two exceeded the retention, for example because the process was frozen there, the process ended with a nil dereference. A logger that takes 10 ms for each record reproduces it with a retention of 5 ms. The store now runs its own loop after `Start`, which compacts while the member leads, and `stop` waits for it. etcd's compactor could be started later by hand, but then nothing pauses it on followers, and nothing joins its goroutine.

A soak later went 245 s without a compaction. By reading, there were two causes: a failed compaction waited for a whole period, and a member that ran for less than a period never tried. With a period of 20 s and a short loss of the quorum, the next compaction came after 20.0 s. It is now repeated each second, and a member's first one is due after a quarter of the period. The soak has not been repeated with this change.

## Growth in the soak

In the second hour's soak, a control node's resident memory rose from 97 to 103 MB and its directory from 33.6 to 42.0 MB ([independent-check.md](independent-check.md)). We suspected a leak, the Raft log in memory and bbolt's free pages.

An accelerated run kept tombstones and verdicts for 15 s and history for 2 s. In 142 s it made 75,731 location reports, deleted 2,704 VMs, issued 37,473 tickets on new connections, and restarted a gateway and a host 468 times each. That is about three times the soak's deletions and twice its dead gateways, and nine retention periods. From the 24th second on, the collector's heap target stayed between 35.1 and 36.5 MB, anonymous memory between 31.5 and 39.0 MiB, and goroutines between 136 and 145. Heap profiles of the 36th and 132nd second differed by less than their sampling error, apart from 1.5 MB in the Raft log, which holds 5,100 entries at most. The database stayed at its initial size.

So we found no leak. In the soak, the heap target rose by 4 MB in step with the records of its first hour, which is the likely cause of the rise there; the soak had no heap profile.

The step of the directory was one log segment. etcd retained two, plus a preallocated one, and the second appeared when the first was full, after 40 minutes. It also released a segment only at a snapshot, after 10,000 entries of any size. The store now retains one, and takes a snapshot every 1,000 entries. In the same run, the directory then returned to 33.6 MB within 48 s of the step, where it had stayed at 42.0 MB before. A single member and then all three restarted from such logs.

The soak also had bursts of allocation that grew with the hour, up to 1.2 GB in 10 s. A member without a leader reads its whole log for each status request of a starting peer. With a nearly full segment, 3 s of such polling allocated 606 to 609 MB in three trials and raised resident memory by up to 7 MB. Segments now have 2 MiB instead of 8, which gave 173 to 245 MB, and makes the directory's step 2.1 MB. The cost is less preallocated space, so a member on a full disk exits sooner.

## Mistakes

- A single member took 800 ms (median) to start. etcd advances its election clock by one tick less than the minimum timeout, but the timeout is randomized up to twice that. A single member then used a timeout of two ticks; [cold-start.md](cold-start.md) has the later, general fix.
- The directory lock was released by closing the file. A concurrent `fork` shares the descriptor until `exec`, so a reopen failed with "already locked" as soon as the tests started processes. It is now unlocked explicitly.
- Fuzzing found member addresses that etcd re-encodes (`\xff:1`), which would have failed the check of the sender's address. They are now rejected.
