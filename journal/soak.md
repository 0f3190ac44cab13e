# The soak with transfers and failover

**Problem.** At the end of a soak of 19bcf43, resident memory still rose by 9 to 17% an hour, and the store seemed to go 258 s without a compaction. Reattachment, transfers and failover had never been soaked. [independent-check.md](independent-check.md) has the earlier soaks.

## The runs

`TestSoak` now adds transferring drains, SIGTERM, rebalancing, and resets and silence of the clients' connections to the fleet's faults. The checker has failover for all clients or for none, so `-soak-failover` is a second run.

Both ran the programs of 3b2b42c7, at the same time on three CPUs. Those were 70 to 95% busy, which is more than intended, and the recorders' timers were up to 0.54 s late. A first failover run was stopped after 12 minutes to lower the load. Neither run had published services, tenant limits, logins or QEMU.

| Run | Flags | Sessions | Migrations | Moved sessions | Faults |
| --- | --- | --- | --- | --- | --- |
| Plain | `-duration 90m -vms 6 -clients 32 -seed 11` | 122,220 | 9,363 | 2,228 | 2,021 |
| Failover | `-soak-failover -duration 68m -vms 4 -clients 16 -seed 12` | 73,117 | 4,731 | 2,735 | 1,536 |

## Memory

Medians of the plain run's six windows of 15 minutes:

| | `control-0` | `gateway-0` | `host-0` |
| --- | --- | --- | --- |
| Resident, MB | 103, 109, 112, 113, 114, 115 | 78, 82, 83, 82, 83, 83 | 57, 60, 63, 61, 61, 62 |
| Of that anonymous, MB | 45, 51, 54, 57, 57, 57 | 40, 45, 47, 47, 48, 49 | 21, 24, 27, 27, 29, 29 |
| Heap target, MB | 38, 41, 43, 44, 44, 46 | 30, 32, 32, 33, 34, 34 | 14, 14, 16, 17, 17, 18 |
| Goroutines | 198 to 202 | 55 to 56 | 34 to 35 |
| Descriptors | 64 to 66 | 64 to 67 | 24 to 25 |
| Tombstones of VMs | 67, 177, 269, 367, 400, 399 | | |
| Gateway records | 33, 93, 152, 210, 269, 330 | | |
| Leases: held, retained, in quarantine | 3, 1, 1 in each | | |
| Store's used bytes, MB | 0.26, 0.48, 0.68, 0.89, 1.05, 1.18 | | |
| Location records | | | 11 to 13 |

Resident memory flatters the result, because 2 to 4 MB of file pages were reclaimed in the fourth window. **Anonymous memory did not level off.** From the third window to the last it rose by 3 to 4.5 MB an hour, which is 4 to 5% of the resident size.

The default heap profile samples every 512 KiB, which hides such growth. So the failover run had `GODEBUG=memprofilerate=16384`, and a profile after a collection every three minutes. Without the injected faults' queues, the profiler and the sessions' byte queues, the live heap grew in an hour by 2.5 MB on the control node, 3.8 MB on the gateway and 1.1 MB on the host. Each site that kept growing has a bound:

| What grows | Where | Measured | Bound |
| --- | --- | --- | --- |
| A verdict, with the dead peer's registration and HMAC keys | Every node | About 5 kB each; up to 10 kB on a control node, with its directory record | 13 hours. At the soak's 240 dead gateways an hour that is 16 MB live, or 31 MB on a control node, and twice that resident. Computed, not run. |
| `Loop.migrations`, for diagnostics | Gateway | 1.1 MB after an hour | 4,096 for each loop |
| `heldDatagrams` | Gateway | Up to 1.3 MB, from the 27th minute | 1,024 and 2 MiB for each loop |
| The Raft log | Control node | 2 to 3 MB, flat from the 15th minute | 5,100 entries |
| Tombstones of VMs | Control node, gateway | Flat after an hour | One hour |
| The heap profiler's own table of stacks | Every node | 0.4 to 1.2 MB at the default rate, ever more slowly | The program's distinct stacks |

So we found no leak, and changed no product code. The lasting slope is the 13 hours of verdicts, at a rate of crashes that no fleet has. The fourth soak levelled off because verdicts then lasted one hour. That the same causes explain the figure of 19bcf43 is likely, but it was not profiled.

A verdict could drop the dead peer's keys after some minutes, and shrink to about a quarter (estimated). We left it: the keys let a node tell a woken incarnation its verdict, and ten crashes a day cost 30 kB.

By reading, three more tables grow with history. The results that detached clients have not fetched end at 65,536 (13 MB), and the IDs of used conditional tickets at 131,072 (2 MiB). A gateway also keeps about 100 bytes for each tenant name that it has ever served, without a bound.

## The store was compacted all along

The check took a drop of 64 KiB in the used bytes for a compaction. Every member compacts, so each compaction frees little. On the plain run, that rule reported 244 s without one. The revision in etcd's `finishedCompactRev`, read every 5 s from the 15th minute on and so throughout those 244 s, advanced 151 times: every 30 s in the median, and at least every 75 s. The failover run also had at most 75 s. The 245 and 258 s of earlier soaks were probably the same error.

The check now uses that revision, with the same limit. It searches the database file, since a gauge would have to read from etcd during a scrape. The plain run's own samples predate this, so its record fails that rule for lack of the value.

The database file stayed at its initial 16.8 MB. A gateway record takes about 2 kB in it, and the check allows 1 KiB. The plain run ended at 95% of the limit, so a run of two hours would fail that rule without a leak.

## Violations

No byte was wrong or misdelivered. **Both records fail the check.**

| Run | Violations | Cause |
| --- | --- | --- |
| Plain | 4 of 3,611 resets of a guest were late or missing | [Since fixed](bugs/tombstone-tickles-dropped.md). All four sessions had been transferred, and went to the guest with a firewall. Their new holder was lost, and the VM migrated between that loss and the verdict, or across the verdict. In one event, ten sessions of that VM that had never moved were reset 13 ms after the verdict. Of its three transferred ones, one was reset 6.5 s later, at the next resume. The two idle ones stayed open until the VM's removal after 10 s, and the one of the other event for 89 s. The clients were reset in time. The gateway with the sessions' ingress address was alive. |
| Failover | 2 of 1,843 failovers took 8.9 and 9.6 s | The gateways followed a control node that had just lost its peers. A failover needs a confirmation from the last 3 s, but they leave such a node only after 5 s. Both VMs resumed within those 2 s, and the clients' backoff added 1.2 s. Inferred from the logs' times. Open. |
| Failover | 2 more took 12 s | A second gateway was isolated meanwhile. The times fit a wait of 8 s at that ended incarnation, which a767d2d8 has since fixed. Inferred. |
| Failover | 2 of 2,083 sessions ended with their gateway | Each opened within 1 ms of a pause's start, and its gateway was lost in that pause. The gateway sends the failover ticket only once the guest has answered a probe. That is the documented limit for new sessions, for which the rule allowed 500 ms. It now allows the pause too, if the client had no ticket. |

The checker of 3b2b42c7 had no rule for the time of a failover. It reported six stalls of 2.0 to 4.2 s instead. The five that it printed were waits for a failover with one of those two further faults.
