# Testing each location path alone

## Problem

Each of the three location paths must suffice alone, and the simulator's `fault disable-paths` is the only evidence. A test with two paths disabled proves nothing if something else tells the gateway about the move. Reading the gateway showed three candidates:

| Candidate | Finding | Action |
| --- | --- | --- |
| A guest's packet with a newer epoch makes the gateway probe its sender | A real fourth path. With all three switches off, a shell whose guest printed a line every 20 ms made 814 to 840 round trips in the 3 s after a migration. The existing test missed it, because its guest was silent. | Disabling `announcement` now also clears the epoch in guests' packets. The same shell then stalls until one path returns. |
| The probes of a paused VM's destination | The gateway knows that destination only from an enabled path. | None |
| A new session's ticket carries the broker's location | It would replace the feed. | The test opens every session before it disables paths. |

Dropping all probe replies was rejected by reasoning: the old host knows only the pause, so forwarding alone could never report the resume.

## Measuring a stall with unmodified programs

Progress is a completed shell round trip, a commit in the output of `pgbench --debug`, or growth of the file that `scp` writes. A stall is the longest time without progress between a resume and the next pause. Buffered data could fake progress, and the next migration could repair a bad route. So the test waits for two round trips, or twice OpenSSH's 2 MiB window, before it migrates again. `scp` is limited to 50 MB/s, so that 1 GiB outlasts 20 migrations.

## Result

One run for each engine on a shared machine, 43 to 45 migrations for each client, with blackouts of 50 ms, 300 ms, 3.1 s and 6.3 s. Worst stall of any client:

| Paths | `native` | `netstack` |
| --- | --- | --- |
| All, announcement alone, or feed alone | 48 ms | 48 ms |
| Forwarding alone | 122 ms | 126 ms |

The 48 ms is mostly the clients' own pacing: the shell's worst was 21 ms. Forwarding alone learns of the resume from the next 100 ms probe.
