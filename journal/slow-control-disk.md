# A slow disk on one control node

## Problem

With 800 ms for each sync on one of three control nodes, a write took 6.7 s. A write needs several quorum rounds and a commit, and each waits for the Raft loops of the leader and of the member that took the request.

## Options

| Option | Verdict |
| --- | --- |
| Transfer the leadership when commits are slow | Commits are also slow if the followers or the network are, so the leadership would circulate. |
| etcd's histogram of sync durations | It is global in the process, and has no sample from a member that is idle or hangs. |
| A probe on each member, compared with the others' | Chosen. |

A member yields only if its fastest sample of 1.5 s is four times another member's slowest. That relation has no cycle, so equally slow members keep their leader, and a stall of a shared disk moves nothing.

The transfer alone would not help a client that has chosen the slow member, since each of its quorum rounds still waits for that member's loop. So the member also refuses requests while a majority is faster, which at most a minority can do at once.

## Results

The scenario `slow_control_disk` delays each member's syncs by 800 ms in turn, and takes the longest of four writes after 10 s. One run each, beside other tests on the same cores:

| Slow member | 5f00f6f | New |
| --- | --- | --- |
| 0 | 9.87 s | 0.05 s |
| 1 | 0.05 s | 0.12 s |
| 2 | 0.33 s | 0.93 s |

No dial failed. The slowest took 1.0 s before and 3.2 s now; its cause was not examined.
