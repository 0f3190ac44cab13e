# One spool for audit records

**Problem.** A SIGKILL lost the audit records of the last 200 ms, so a session could be served without any record. A goroutine copied the log's queue to a disk only once a record had waited 100 ms, because a slow disk must not stop new sessions. A control node's writes had a second mechanism, a file for each write, and the two needed callbacks to avoid repeating each other.

| Option | Result |
| --- | --- |
| Write to the disk before each admission | Rejected earlier: a stalled disk stops the fleet's admissions. |
| `pwrite` to a file on tmpfs | Not built: several system calls for each record, under the log's lock. |
| A mapped file in `/dev/shm`, which needs no unit | Not built. The directory is shared by all users and clusters of a machine, containers give it 64 MiB, and nothing removes the files of a killed trial. |
| **A mapped ring in systemd's runtime directory** | Chosen. Adding and removing a record of 250 bytes takes 37 to 49 ns (three runs, on shared cores). |

**The ring.** One word holds the start and the size of the used part, so a kill at any instruction leaves a valid file. An empty ring returns to offset 0, so a reader that keeps up touches only the first pages. The file is allocated in full, 32 MiB for each process, because a full file system would otherwise cause SIGBUS.

**Writes use the same ring.** Before a commit, the control node holds the write's lines there, already formatted with `outcome=unknown`. It releases them once the real lines are queued. If the queue dropped anything in between, the held lines are queued instead. That replaces a file for each write, and the record no longer waits for a restart. The cost is a bound: beyond 8 MiB more than a full queue, a write's record is lost too.

**Without systemd** the ring is in the credentials directory, as the former spool was. A kill then loses nothing either, but a page fault can wait for the disk. Running without a spool would have been the worse default.

**A wrong guess.** I first locked the descriptor that I mapped, and closed it, since the mapping keeps the lock alive. The test with a real SIGKILL failed 200 times of 200: Linux 7.3 released the mapping, and so the lock, 66 to 80 ms after `wait` had returned. A quick successor took the file for that of a running process. The lock now has its own descriptor. The end-to-end reproduction had passed with that bug, because a daemon starts more slowly.

**A directory with space for one spool.** The first version recovered old files only after it had created its own. The file of a killed process then kept every successor from both. A process now recovers in any case, and tries again for its own file afterwards. For that instant, the recovered records are in memory alone.

**Lost on the way.** The former files were on a disk and outlasted a reboot. Records that wait behind a blocked reader at a reboot are now lost.

**journald.** From its source, systemd 252 takes `LogRateLimitIntervalSec=0` for unset, which leaves the default of 10,000 lines in 30 s. The units now allow 10 million a second, which stays within 32 bits when journald scales it by the free space. This was not run against journald.
