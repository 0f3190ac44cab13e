# Stalls on a saturated or lossy gateway link

**Found by** the runs of `saturated-link.md`. Still open. These are single runs of the cluster in `paced-backlog-after-migration.md`, which needs about 13,000 packets a second.

| Gateway's link for 26 s | Longest stall: before and after that fix | The worst session's capture |
| --- | --- | --- |
| 9,000 packets a second, queue of 30,000 | 6.8 s; 1.5 s | Pacing |
| 7,000, queue of 30,000 | not run; 19.7 s | It had 500 kB to deliver. With round trips of 200 to 450 ms, its window closed every 2 s, and the gVisor guest began again with one segment each time. |
| 9,000, queue of 100 | 15 s; 9.9 s | The window stayed near 100 kB. The guest lost segments and their retransmissions, and waited 0.2 to 0.9 s for each timeout. |
| 10% loss of tunnel datagrams | 0.7 s; not run | A transfer caught up after 9 s. |

Both remaining cases are a link that lacks a third or more of the needed rate. Nothing was changed for them: a larger share or the agent's copies for one session would displace others, as `saturated-link.md` measured. `failures.TestKnownBugSaturatedGatewayLinkStallsSessions` shows the stall with a long queue.

**Lost sessions.** One of the two runs with the short queue, before the fix, ended 17 sessions with `client_timeout` within 25 s, and had one assignment without coverage. The likely cause of the 17 is the queue on the gateway's own interface. Linux counts each send that it drops as a window probe, and aborts after 15 whatever `TCP_USER_TIMEOUT` says. A plain socket behind `pfifo limit 0` got `ETIMEDOUT` after 7.9 s. It has [its own fix](kernel-ends-sessions.md).

**`hot_vm_18000` with 16 gateways** stalled for 2.2 to 3.7 s in four runs on 4 cores, before and after these changes. The gateways' core was busy for the whole stall, so those runs say nothing about a timer. With one gateway, it took 1.1 s before and 0.8 to 2.0 s after.
