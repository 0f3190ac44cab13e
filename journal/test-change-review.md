# Review of changed tests

**Problem.** A test that is changed after a failure must stay as strict. A model that wrote none of these changes read them, without running the tests.

| Change | As strict | Reason |
| --- | --- | --- |
| A `netstack` guest discards the RTT sample of a repeated SYN-ACK | Yes | The timeout becomes 1 s, where Linux would measure the new timestamp and start near 200 ms. The minimum, the backoff and the migration are untouched. This relies on the gateway's timestamps option. |
| `TestAlteredStreamIsReported` does not wait for open sessions | Yes | The assertions are unchanged, and fail if the altered byte is never sent. |
| `TestRestartedAgentsKeepPromises` mixes outages with other control faults | **No** | Only a third of the control faults are now outages. The ingress range was what was too small. It now has a second range and its original schedule. |
| The memory limit in `test/scenarios` went from 64 to 128 MiB | **No** | It stayed after the [cause](large-ring-pool.md) was fixed. All three `native` runs with that defect (67 to 117 MiB) would pass. Only `netstack` needs it, and only it has that limit now. |
| The loss and window tests use an MTU of 9000 | Not equivalent | Bytes, loss rate and stall limit are as specified, but there are a sixth as many segments and losses. No test there wrapped the sequence numbers at an MTU of 1500. They have since been [restored](path-window.md#the-loss-tests). |
| The load generator paces its dials | For times, yes | Connect times and the 10 s for a result count from the scheduled time. The brokers see a smoother stampede than separate machines would send, and no run without pacing exists. |
| A published dial that times out is reset | Yes | The client had sent that FIN itself, so the guest's EOF was not false. The dial, its time and its failure are still recorded. |
| Host tests attach with epoch 1 | Yes | They wait for an announcement, which a new VM no longer gets. `TestAttachAnnouncesSparingly` covers epoch 0, and so does every simulated VM. |
| An EOF may precede its FIN by the clock error | Yes | The allowance is 0 on one machine and when no FIN was sent. Across machines it is the measured bound, without a cap. |

## Second review

A model that wrote none of the changes read every change to a test, the checker, a stand-in and the load generator since c7910fa, and two older ones.

| Change | As strict | Reason |
| --- | --- | --- |
| The tshark test's payload has 600 bytes | Yes | Every assertion is unchanged, and still applies to each captured packet. A capture on `lo` shows only the first datagram of a padded group, so the test decodes no later one. |
| An EOF or a close may precede its cause by the clock error (read again) | Yes | The allowance needs a FIN that was really sent, from another machine. Missing bytes before an EOF count as before. A false EOF goes unnoticed only if a true one follows within the bound, which has no cap and grows by 100 ppm while the clock's exchanges are lost. |
| `SCHED_BATCH`, a 0.5 ms slice and one session for a run | Yes | No measurement subtracts anything new, and the gateways get the same policy as their load. Figures from before and after differ by the scheduler too, so a comparison needs one simulator. |
| Guests stop their disabled TCP timers; alarms run inline | Yes | Only timers that would expire without effect are removed. No alarm fires before its deadline, and a late one counts as stall. |
| Guests pass established segments directly to TCP | Yes | The misdelivery monitor and both checksum checks precede the shortcut, which also compares the destination address. |
| A dial waits at most 2.5 s for its turn | Yes | Times and the 10 s for a result still count from the scheduled time. The brokers get a steeper stampede than before. The draw is not seeded, but it is no part of the schedule. |
| At most 5,000 sessions in a client process, one processor, direct socket calls | Yes | The lag still counts as stall. The format asks only for as many processes as the descriptors require; the report states their number. |
| A control node gets a sixteenth of a crowded machine's processors | **Not equivalent** | It lowers the brokers' handshake limit, so a stampede gets more `resource_exhausted`. The format leaves such first attempts out of both `refusal_fraction_max` and `connect_p99_ms`. Each phase now reports them as `overload_refusal_count`; `reconnect_max_ms` includes them. |
| `FreshBrokerConnection` verifies every certificate | Stricter | Separate users share no cache. |
| A partition keeps a socket's own filter | Yes | Blocked sources are dropped first. Without it a partition would switch the SYN gate off. |
| `loss_at_s` in a topology | New | The lost machine reports no leaks, and the others are checked as before. |
| `TestTicketRefusals` with HMAC tickets | **No** | Its altered tickets no longer had a signature. It now alters both forms. |
| `TestKeyRotationAndExpiry` | Yes | An HMAC does not depend on the rotated key, so the test signs with both keys itself. |
| `TestHostCutOffKeepsSessions`, `TestTakeover` | Stricter | Both directions have the 2 s limit, and clients connect during the failure. |
| Expected times of announcements and tail loss probes; the window limit's tests are deleted | Yes | They are exact for the new rules. The limit no longer exists, and `bulk_test.go` checks what replaced it. |
| The deterministic simulation's wall clock equals its monotonic one | Yes | It has no skew, and does not use `GetTickDelay`. `slot_test.go` covers both. |
| The scaling row gives 1 and 8 gateway CPUs different divisions of the peers' CPUs | Yes | Each count has its better division, and HAProxy gets the same. |
| The fault injector keeps undisturbed datagrams in one message | Yes | Each datagram still has its own draws. Both ends pay fewer system calls during a fault, as they would on a real network. |
| The independent check excuses `ingress_unavailable` if a gateway's loss begins while the dial's VM is paused | **No** | It accepts a failure that the check used to report, although other gateways are ready: the pause and the verdict use up the connect timeout. The exemption is narrower than the earlier one for `gateway_lost`, and the client's documented rule. It does not check that the lost gateway was the dial's. The exemption is now reverted, and the client excludes the pause from its timeout. |
| `TestAnnouncementBacksOffUntilAcknowledged` expects repeats at 5, 15, 45, 135, 405, 1215, 2215 and 3215 ms (read again, by another model) | Yes | The times are exact, follow from the new rule, and now reach the 1 s cap, which the old eight did not. The count of updates and the acknowledgment's assertions are unchanged. The rule itself leaves 6 repeats within P1's 2 s in place of 24, so the announcement alone tolerates less loss, and a waiting gateway relies on its probes. |
| The independent check of published services and lossy tunnels | New | Its one exemption, `NXDOMAIN` from a cut-off broker within 5.5 s of a publication, cannot apply to a ticket request. |
| `TestTakeover` sets `lo` up in each gateway's namespace, without addresses | Yes | The SYN gate needs `lo`, as the documentation says. The simulated nodes' 127/8 addresses stay behind the bridge. |
| `TestProbesOfRunningVMsFollowTheirAnswers`, `TestFreezeWithinAnIterationDeliversNothing` | New | Both have exact expectations. The guarantee now excepts a write that the freeze interrupted, which no check before a system call can prevent. |
| The store's process tests run serially, and the compaction test retains 5 s of history in place of 200 ms | Yes | Seeds, rounds and assertions are unchanged. The second change avoids a panic of etcd when its start outlasts the retention. The product had the same race at its own retention; see [store-restart.md](store-restart.md#compaction). |
| The independent check runs its clusters in turn on fewer than 8 CPUs | Yes | Limits, faults, seeds and each cluster's load are unchanged, and so is a run on 8 CPUs or more. It follows a failure on two CPUs, where the clusters now no longer compete. Two of the four clusters are new. |

The same review of the product's changes found two defects, each shown by a test that failed first:

- A guest's RST never reached the host's segment cache, and a gateway's SYN did not clear it. For up to 130 s, a later connection with the same ports could be sent the earlier one's segments. Only TCP's sequence checks would have stopped them.
- `ovgate connect` read and dropped stdin after its half-close timeout, while it waited for a paused guest, and exited with 0. This was older than c7910fa.

It also ran c7910fa beside the new programs. Forty `connect` streams, half of them from each version, kept their hashes through ten stages of an upgrade and a rollback, with migrations between old and new hosts and one stage of 2% loss. Published sessions worked with an old backup for a new gateway and the reverse. Control nodes of each version started cold from the other's data directories. `TestUpgradeAndRollBack` passed from c7910fa. When a new and then an old gateway froze in a mixed fleet, all 28 of their clients were reset within 3.1 s, and the hosts sent 28 resets. The takeover of a public address across versions is untested.

## Third review

A model that wrote none of the changes read 277a7ed, 25a9ea9, 2755965, 3119ef1, e3abfb4 and the commits after it.

| Change | As strict | Reason |
| --- | --- | --- |
| The load generator paces dials to published services too | Yes for the limits, **not equivalent** as a load | Connect and reconnect times, and the 10 s for a result, still count from the scheduled time, and coverage from the real `connect`. But a stampede reaches DNS and the SYN gate up to 2.5 s later and flatter, so fewer attempts meet the dead address and the refusal fraction can fall. A shorter reset time after this change is the generator's gain, not the product's. `TestTakeover` and the independent check still dial through a failure without pacing. |
| The independent check loses its exemptions for a dial during a pause, for `NXDOMAIN` and for a dial's `gateway_lost` | Stricter | Nothing replaces them. |
| `TestLinuxGuestIsNotPacedByAPause` is rewritten | Stricter, but for one case | The limit is still 2 s, with pauses of 5 and 9 s in place of 3.4 s and both engines. CUBIC with 20 segments was gone, and is back. |
| `TestDuplicateOfTheNetworkCausesNoRestart` sends 10 bytes in place of a full segment | Yes | Bulk data before a pause now causes a probe by design. The duplicate arrives during the pause, so its timestamp is still the only reason not to restart. |
| `TestRestartOffersASmallWindowUntilNewData` no longer expects the small window to expire | Yes | The new limit is a minute, which `TestSmallWindowEnds` checks. The other expectations are exact. |
| `waitForBuffer` keeps a host's buffer young, and the stale-buffer test does not sleep | Stricter | Each of the two reasons for a drop now has a test in which it is the only one. |
| The compaction test retains 5 ms of history, with a slow start | Stricter | It provokes the panic that the 5 s avoided. |
| Added cases in the admission, gate and coverage tests; `SynchronizePaced` in the broker's fixture | Yes | The old cases and their expectations are unchanged. |
| The pacing test runs alone, polls every 100 ms while it waits, and serializes its setups | Yes | Cases, pauses and the limit are unchanged, and the measured interval still polls every millisecond. |
| `TestBacklogPostponesProbesAndIdleAcks` expects a repeated ACK after a sixteenth of the backlog | Yes | The times are exact for the new rule. A new case requires that data from the pause is still acknowledged at once. |
| A deployment test's script dies with its context; a guest sets its alarm after every run | Yes | No assertion or deadline changes. |

The review of the product found four defects:

- During the small window, every packet carried an old acknowledgment number. A guest whose own RST had been lost answered with a RST one byte below the window, which neither engine accepts, and the native one answered each again. `TestLostResetIsNoticedDuringASmallWindow` failed first with both engines. Any such RST now ends the restart.
- A gateway that restarts within 3 s serves before its predecessor's verdict. If a client reused a listed 4-tuple, a backup in the same network namespace reset the new connection, because its resetter had not seen the SYN. `TestSuccessorKeepsAConnectionWithAListedTuple` failed first. The independent check had missed it: its gateways stayed down for 4 s. It now also restarts one at once, but its clients rarely reuse a tuple.
- A backup listed its peers, and then looked for verdicts. After a verdict in between, it found the dead gateway's address in the list and never took it over. This was found by reading; the test covers only the predicate.
- A backup drops a replica after 15 s in which it hears the gateway but gets no update. If the stream then continued, that backup confirmed nothing until its queue reached 4 MiB. It now answers without a stream, which requests a snapshot. `TestBackupThatDroppedItsReplicaGetsASnapshot` failed first. With 3,000 cases, the log's property test also showed that a lost empty snapshot was repeated only after 1 s; it is now retransmitted like any other.

One weakness was only reasoned about, and remains: after an overload, a gateway whose loop delay stays between 20 and 100 ms refuses sessions for as long, although one that was never overloaded admits them.

`TestUpgradeAndRollBack` passed from e3abfb4. `TestTakeover` passed in four fleets that mixed e3abfb4 with the new gateway: each version was killed, frozen and lost while the other was among its backups, and about 1,200 idle clients were reset within 3.8 s each time. Following host-agent.md by hand failed at first, because the test network had no router to answer the guest's ARP request; the pages now state that condition.

## Fourth review

A model that wrote none of the changes read the third reviewer's own commits, and those that the third review does not list. That review already covers the pacing test of 10d1c4c.

| Change | As strict | Reason |
| --- | --- | --- |
| The independent check excuses no dial by `gateway_lost`, and every run applies the safeguard edits (c286f09) | Stricter | An exemption is gone, and an outdated edit now fails CI. |
| The independent check restarts a gateway at once (86fbb59) | Stricter | The fault is additional and has the rules of a kill. It excuses only sessions that were dialed before the restart. A seed now gives another order of faults. |
| A test command's output may end 5 s after the command in place of 1 s (5e79be1) | Yes | It is no promise's limit, and a longer wait can only lengthen a measured time. A daemon that keeps the pipe open still fails the test. A stray child that exits within 5 s no longer does. |
| A lost machine's listeners get `IP_MINTTL` 255 in place of a socket filter (a763a39) | Yes | Linux drops the SYN before TCP sees it, and connections, UDP and the SYN gate's raw socket are treated as before. The times still count from before the fault is applied, and the machine now falls silent sooner, as the format demands. **So shorter reset times after this change are the simulator's gain, not the product's.** A sender with a TTL of 255 on loopback would pass; the clients use 64. No test had dialed a lost listener: `TestLostListenerAnswersNoSYN` and `TestMachineLossIsSilentUntilTheVerdict` now do. |
| A partition ends when its healing begins, and public listeners get a filter only against clients (5521e0e) | Stricter | Reconnect times now include the healing, and less time is subtracted from a lost VM's reset. Offers of a cut-off gateway are checked for the scheduled duration, and no longer during the healing, when they can be valid. No node connects to a public address, so the same packets are dropped. Earlier values of `reconnect_max_ms` after a partition are too low. |
| The tests of a87f52a, f068dc3, ba063d9, ff6c8c6 and 798b252 | New | They change no earlier expectation. |

The product's changes showed no defect. These limits were reasoned about, and not tested:

| Change | Limit |
| --- | --- |
| A guest's RST ends a restart (a87f52a) | None found. The old acknowledgment number is always one below the exact one, which is inside the range that `native` checks. |
| A backup leaves the RSTs to a successor's kernel (f068dc3) | That kernel sends none while a frozen predecessor on the same machine still has the sockets. It takes a second process with the same public address, which the documentation forbids. |
| A backup without a replica requests a snapshot (ba063d9) | A reordered request causes one needless snapshot, during which that backup's list is incomplete. |
| DNS waits for half of the gateways (ff6c8c6) | Gateways without a public address count too, so one public gateway can still be the only answer in a mixed fleet. |
| An acknowledged session survives the address check (798b252) | The check accepts an ACK that is 6 s old, and probes are 5 s apart. If UDP answers are lost for about a second just when a probe is due, the session can still be reset. A real change of address is reset as before: the first check comes after 7.5 s of silence. |

## Fifth review

A model that did not write 86c0075 read it, without running the check.

| Change | As strict | Reason |
| --- | --- | --- |
| The independent check has a second drain, with probes that hold tickets or connect to the public address (86c0075) | Stricter | The first drain, the 20 delayed clients and every limit are unchanged. All four rules that named the first drain now name both. Three of them are requirements. The fourth excuses a published connection's reset by the drained gateway, as for the first drain; the probes wait for tickets only without published services, so that wait lengthens no exemption. The refactored dials record the same fields. |

It has two limits, neither of which weakens an earlier rule. A probe's failed dial is not recorded, so the form of a draining gateway's refusal is checked only through the ordinary clients. A seed now gives another order of faults, and a run of a fixed length has about a thirteenth fewer of each other data fault.

## Sixth review

A model that did not write ec4598c and 0559d3d read them and ran the variants below, which are not committed.

| Change | As strict | Reason |
| --- | --- | --- |
| In the deterministic simulation, a restarted host answers a message for its predecessor | Yes | No invariant, limit, fault or seed changed. The real mesh does the same (`TestRepeatedMessageReachesARestartedPeer`). Seed 187 still fails without the change, so the failure came from a reply that the stand-in lacked. `-safeguards` detects all 13 removals. |
| The idle case of `TestVerdictInALargeFleet` allows 42,000 messages, not 30,000 | Looser, and still detects the fault | The test is new, and 30,000 was never committed. That limit was wrong: seeds 0 to 99 have a median of 6,300 and a maximum of 30,902, because observers that begin to suspect in different slots can poll together. With all observers in one group, the case sends 59,438 and fails, as do three other cases. 42,000 is not a proven bound. |

The stand-in is not exact. It introduces the successor with two messages, and the mesh needs up to five: the undecodable one, two Hellos, a challenge and its echo. At 5% loss an attempt succeeds in 90% of the cases instead of 77%. With all five in sequence, each subject to loss and delay, seeds 0 to 999 passed, so the shortcut hides no fault there. The stand-in is also harsher than the product, since its restarted host has no state file.

Only one of the 40 seeds detects the removal of the confirmations' expiry, so a change that shifts the random draws can fail `-safeguards`.

## Seventh review

A model that wrote none of the changes read them at 8655358. It ran nothing, so every figure here is computed.

| Change | As strict | Reason |
| --- | --- | --- |
| The simulator works in batches (8fffc84, 8655358) | **The limits are, the load is not** | The checker is unchanged, no migration or fault is dropped, and all waits count from the scheduled times. A batched run is a further test, and does not replace an unbatched one. |
| The pacer's test sets `maxWait` (5257feb) | Yes | It has the earlier value. |
| `TestSessionSurvivesQueriesFromAnotherAddress` (0434f67) | Stricter | The first case is the earlier test, with the same 12 s. The second blocks the probes. `TestChangedClientAddressIsReset` is unchanged. |
| `BenchmarkFleet` retries refused handshakes (711a727) | Looser; the earlier expectation was wrong | Refusals are admission control's design. Other errors still fail, and the waits are timed. The count has no limit, so only runs without refusals are comparable. |

| In a batched run | Effect |
| --- | --- |
| A session's frames of 200 ms share a write, and a worker's sessions send together | Easier: fewer records, packets and wake-ups, so CPU time per message is not comparable. Harder: larger bursts. |
| A client's probe waits for the tick | Easier: with a median blackout of 65 ms, about four in five leave after the resume. |
| Dials wait for their turn for at least 10 s | Easier: brokers get a stampede at the rate that the workers can compute. |
| A session's schedule starts when it opens, and its close time is fixed | Easier: a late dial shortens it. A `client_reset` also discards the frames that wait for the tick. |
| A guest's timers expire late, and after the host has read its socket | Easier: fewer retransmissions |
| A gateway process has one event loop | Easier: nothing passes between loops. Harder: less capacity. |
| Hosts read data, and all nodes control messages, up to 50 ms late | Harder: routes are stale for longer, and more packets are in flight at a pause or deletion. |

It found four faults:

- The coverage check exempts an attempt by its scheduled time. The wait for a turn therefore extends the 5 s after a gateway's failure, by up to 2.5 s without batches and up to 10 s with them.
- `CheckShares` adds up the machines' `batch_interval_ms`.
- A guest with `read_bytes_per_s` reads at most 40 ms of its rate in a tick, which is 80% at 50 ms. In the committed workloads only clients have that limit.
- A poll has no bound. While a socket stays full, the process runs no guest timer and starts no pause or resume. That counts as stall or pause delay.

The first three are fixed, and probes no longer wait for a tick. Those changes, and the longer interval in the ramp-up, came after this review.

0434f67, d9169a4 and 8be6624 showed no defect. Two limits remain. A deletion file has no age limit, and a tombstone lasts an hour, so an old disk deletes a VM that was later registered with the same ID. The address check starts again whenever the observed address changes, as it did before, so it misses a move behind a NAT that picks an address for each socket.

## Eighth review

By reading, of 4024521, 251f4da, 4342c29, 3554951 and 75228d3. The simulator's changes weaken no check, but lighten a batched run's load further. The compaction by every member is safe. [linux-guest-timers.md](linux-guest-timers.md#a-tail-loss-probe-is-not-a-timeout) has the costs of 4342c29.

The soak's new rule for the store was **not** as strict as the one that it replaced, since it took only each window's minimum. It now also bounds the last median, as the review proposed. The review also warned that three members' compactions may each free too little to be detected.

## Ninth review

By reading, of every changed or deleted test from fc94469 to 33e3a5e, outside `test/promises`. No limit, timeout, seed or load was loosened. Three earlier relaxations were undone: the pacing test's turns, the loss tests' MTU, and the unbounded clock allowance.

| Change | Judgment |
| --- | --- |
| The tests of batch mode, the netstack engine, the retransmission budget and the resume backlog are gone. | So is their code. |
| The tests of the stream, the restart guard and the order of locations are rewritten. | Each has a successor, except the one for window probes during a pause. That one was restored after the review. |
| A deletion report before a VM's creation no longer prevents the creation. | Intended: a host can no longer write a tombstone for an unknown VM, and repeats its report. |
| `TestUploadContinuesWithoutFurtherEvents` sends half of its payload. | A plain leg's window has halved. The payload still exceeds one event's read. |
| The deterministic simulation accepts a delivery by a host that has attached another host's VM ID. | Only under that new fault. It shows that a packet in transit to a former location reaches whatever that host has attached. |

A second pass up to 5163640 found nothing loosened either. `TestVerdictResetsIdleConnections` now gives a restarted agent a feed snapshot, which is narrower on purpose: a state file alone is no evidence. A wait of 1 s in `TestOperatorFindsTheCauseOfAStall` keeps its assertion on the idle time.

## Tenth review

By reading, of the tests that had changed up to 0.2.0. Three changes had hidden faults of the product.

| Change | Correction |
| --- | --- |
| P3's 5 s began only with a quorum that ran for 3.5 s, also for the clients of a killed process. | [They count from the kill again](bugs/quorum-ends-before-the-verdict.md). |
| After a failed rehearsal, `zone-loss.yaml` let 1% instead of 80% of its clients reconnect at once, spread the others over 90 s, and lost its limit on the reconnect time. | All three are restored. The slow variant is `zone-loss-slow-return.yaml`. The restored one has not run at full size. |
| The extended clusters of `test/promises` were outside CI. | Not corrected. Five were added, and [taken out again](bugs/extended-clusters-fail-beside-others.md). |

A script for the stall after a series of pauses on a long route was meant as the expected failure of the long routes. It reached 1.6 s, and 2.1 s once on busy cores, so it shows nothing reliably and was not kept.

The tests that changed with the fixes to revocations were read separately. One was weaker: `rules_test.go` no longer expects a revocation for a token that is gone. A gateway of 0.2.0 needs that record, so `user revoke` leaves such a session open there. To restore it, the command would have to list the sessions again, which [the design](revocation-predicates.md) removed, and only for older programs. It is an upgrade step instead.

`test/knownbugs` used to accept any race that did not show. It now repeats one up to six times, and requires its symptom. Two older cases, of one client in 300,000 and one in 8,000, did not show in six runs each on busy cores. They keep the former rule.

## Eleventh review

Two independent readings, of the tests that changed from 6c02e495 to db2e2a3a. The others were as strict, or follow a changed window size.

| Change | Judgment |
| --- | --- |
| `TestDialsBackOffWhileNoBrokerAnswers` allows 300 connections instead of 120 in three cases. | **Looser.** The old limit asserted the backoff of 30 s after a mere silence, which was [the bug](bugs/dial-waits-after-the-brokers-return.md). |
| `TestPlacementAtALowerEpochKeepsTheSession` became a test with the opposite expectation. | It expected a spliced stream to continue. The promise that it also covered [was restored](bugs/placement-resets-a-returned-vm.md). |
| `TestSilenceEndsNoSessionAfterANewTransfer` has a higher count of transfers only if that is final. | **One case is gone**, and has no successor. |
| The firewall's test lost two waits. | One reader saw it fail without its fix. The other thinks that it can now pass without reaching its trigger. |
| `TestUpgradeAndRollBack` checks fewer processes if the old release is not 19bcf43. | The default is unchanged. |

## The rest of the tenth review

| Change that it had found weaker | Correction |
| --- | --- |
| With failover, a guest had no deadline, and the rules for drains and former holders were skipped. | The run waits for the guests, which have 30 s more than P3 allows. Both rules apply. The first run failed by 2.6 s, because an agent does not count its VM's pauses. docs/failover.md allows more than that, so the rule now adds those pauses. |
| Any migration excused missing bytes, and any close by the guest a lost session. | Only the documented limits do. No share of failovers is required, since each loss needs its own excuse. |
| Within 1 s of a transfer, no deadline applied. | A session that ends with `gateway_lost` has P3's limits, and a gateway is killed during its drain. A client that aborts first still has none, and the first three runs had no such case. |
| A failover had 7 s from the loss. | It has 2 s from the logged verdict. |
| "No failover ticket" was excused for a whole pause. | The excuse stays, and the bug has an expected failure. |
| No test released a retained address after an orderly close. | One does. The workloads still exempt every retained address, because a bound would add a minute to each run. |
| The test of the memory budget had become serial after an untraced timeout. | It asserts the longest gap. Four copies on four cores, twice, had at most 0.5 s, so slowness is the probable cause. It stays serial. |
| The accept queue's tests had become serial. | A new case accepts ten connections a second, and takes 5.0 s for 50. |
| The flood test stopped its gateway for longer whenever no limit appeared. | It does so only while no socket has overflowed. |
| The session limit's test waited 1.5 s for the standby. | 0.3 s. It passed 30 of 30 runs. |
| `Transfers` needed no case of the address rule. | It needs a gateway that restarts beside its former sessions. |
| `every-fault.yaml` had a slower ramp-up. | Restored. |
| `storm-reboot.yaml` had no limit on a drain. | 20 s beyond its longest blackout. It was not run. |
| `drain.yaml` had lost its limit on refusals, and gained retries. | The limit is back, and no attempt of that phase was refused in six runs. Without the retries, three of those runs, of 0.2.0 and of the present code, lacked one or two of the first 250 sessions. Three of four gateways begin to drain as those open, which is the probable cause, so the retries stay. |

Two remain: the run's end does not abort a plain TCP client's blocked upload, and the benchmark deletes no network device during a stall.

## Twelfth review

By reading, of every changed or deleted line of a test, checker, workload and the simulator from 9629b935 to db619c59. The reviewer wrote none of them.

| Change | As strict | Reason |
| --- | --- | --- |
| The simulator's users call `Dial` (91fed54b) | **The limits are, the load is not** | Each attempt is still recorded and checked. But a refused user now waits for `Dial`'s backoff and the server's retry delay, so `immediate_fraction` applies only after a reset or a failed dial. A first attempt's 7 s also omit the handshakes, so a slow one can succeed where it counted as a refusal. That is how `ovgate connect` behaves. It is also half of the change that [the rehearsal](fleet-scale.md) had rejected as a softer workload, and no workload now has users that repeat `DialOnce`. Reconnect times and refusal fractions from before and after are not comparable. |
| The transfer simulation allows any late packet of a session's first gateway once no live gateway has the session (a3b2028f, 705d69d2) | **No, and narrowed since** | It also accepted a fence that had ended before the holder's verdict, or while a failover could follow. It now needs both to be over. In the seed, the fence's holder was a live tombstone, and its successor had died without a grant. |
| It allows an earlier term for a reset, and a failover's end after the holder's own RST (9c24452d) | Looser, and right | The first needs an orphan's claim, no record, a dead holder and no live gateway with the session. The second is a session that its client has ended. |
| The simulator calls `PrepareDevice` before the pause (2623a28b) | Easier, and documented | That is the call's documented use, and `Pause` and `Resume` still count as stall. No run now measures the stall of a hypervisor that has its device only within the pause. |
| A cluster without breakpoints has no proxy (b6537cf3) | Yes | The proxy was the recorder's delay, not the product's. But the entry for the two stalls of `TestRestartedAgentsKeepPromises` was deleted on an inference: that run's details were lost. |
| A failover has 2 s from the logged verdict (6a169aad, d35fdab4) | Stricter | The start is never later than P3's 5 s, so no deadline is later than the former 7 s. d35fdab4 skips only the verdict of an incarnation that was replaced before the loss. After an outage of the control plane, 7 s apply as before. |
| The other changes of `failover_test.go` and `rules_test.go` | Stricter | Three excuses are gone or narrower, and three rules are new. |
| `TestPlacementEndsOnlyASessionThatIsAheadOfItsHost` lost four cases | Only with timestamps | They tested `GuestExit`, which is deleted. Without timestamps, a return to a host whose process has exited resets sessions again. |
| `TestLateWindowStepEndsTheShortInterval` is replaced by three tests | Yes | The short interval now lasts, and a reserve bounds it for 24 h. |
| `TestPacingDelayOfALinuxGuestIsReported` has a pause of 0.9 s | Yes | The longer pause no longer stalls, and is now a regular case. |
| `TestOnlyTheFirstRetriesIgnoreALongTimeout`, the slow accept, the flood and the session limit | Yes, or stricter | Each is exact for a new rule, or restores a check of the tenth review. |
| Three Go tests and twelve scripts of known bugs are removed | Yes | Each names a regular test in its bug's entry, and those exist. Two bugs are only narrower, and keep an expected failure: the ICMP errors, and the trailing dot. `TestClientWithoutASuccessorStaysAndIsReported` asserts the old behavior as a limit. |

| New limit | Proof |
| --- | --- |
| A guest that only writes after its client's close | [Yes](bugs/forward-discards-without-limit.md), after two attempts that lost uploads. |
| A vanished published client's guest is reset late | [Yes](bugs/vanished-published-client-is-reset-late.md). |
| A client without a reachable successor stays | [Yes](bugs/drain-hides-an-unready-client.md): any move loses the session. |
| A rollback that looks like a retransmission | **No.** [The argument](guest-lineage.md#what-cannot-be-decided) covers only the headers, and says that the payload differs. A checksum of the stream was rejected for its cost, and not built. It gives wrong bytes, so it is a known issue again. |
| A migration back of a guest without timestamps is reset | **No.** It rests on the same argument, and 0.2.0 kept those sessions. It is a known issue again. |

The tests that lost lines between 0.2.0 and 6c02e495 were read again, and none is weaker than its product's documented rule. Plain `ssh` no longer shares connections, a silent client sends fewer queries, and `connect` waits for a guest without D-SACK. The checker now counts a reset after the verification too.

With the narrower rule, both simulations ran the 5,000 seeds from 100,000 on. Only seed 104083 failed, for the gap below. A build that admitted the first gateway's packets from its holder's verdict on passed 400 seeds of `TestFailovers` under both rules, so the simulation rarely sends such a packet.

| Change up to 3de686c5 | As strict | Reason |
| --- | --- | --- |
| A claim for a reset may take an ended session's socket (7720c6da) | Looser, and right | A live session's socket is still protected by the rule before it. |
| `TestBackoffOutlastsItsClient` now has a late answer to its probe (0e96dca2) | **No** | Its limit of 600 connections no longer covers a client without UDP or behind a proxy, whose stored wait is now at most half of its connect timeout. That is [a fix's cost](bugs/backoff-ends-with-its-process.md), and no test bounds such a client's load. |
| `TestPacingDelayOfALinuxGuestIsReported` skips after a small window (669e2ef4) | **Looser** | The product's own behavior selects the skip, so a gateway that always offered that window would pass. It skipped in none of 10 runs. |
| The lineage test lost its case of a rewritten first flight (11a63d2d) | Yes | A new test has both outcomes. That change compares the payload, which shows that the remaining rollback is no limit. |
| The tests of usage, and the cluster of degraded gateways in CI | Stricter | They have more cases. |

## Tests that were restored afterwards

| Test | Now |
| --- | --- |
| `TestDialsBackOffWhileNoBrokerAnswers` | Every wait is the mean of its jitter, so the limits follow from the constants: 70 connections instead of 120 in a congestion, 121 instead of 300 at a round trip of 600 ms, and 242 instead of 300 in a silence. The client opens 38 to 64, 87 or 91, and 241. The former 120 for a silence [contradicts a prompt dial after an outage](bugs/backoff-ends-with-its-process.md). |
| `TestBackoffOutlastsItsClient` | It covers a client without UDP again. The limits are 199 connections with a late probe and 370 without UDP, instead of 600. |
| The cases "shared queues" and "one longer route" | The undoing of c7e885b8 had dropped them. They are in `TestSharedQueuesOrALongerRouteDegradeNoGateway`. |
| `TestKnownBugHeartbeatsHideAnUploadThatWaits` | It had accepted any error, and now requires a timeout and an open session. |
| `TestFailoverResumesOnceASearchNoLongerFindsTheSession` | It is new, and fails in 20 of 20 runs if a search does not clear `isFound`. The earlier test had only set that field. |

## Thirteenth review

By reading, of every changed or deleted line of a test and the simulator from b22538df to 5dc05688, and of the new tests. The reviewer wrote none of them. No checker or workload changed.

| Change | As strict | Reason |
| --- | --- | --- |
| The backoff tests use the mean jitter | **No, and restored** | Their limits are tighter. But with a default jitter of 0, every test of the client passed. `TestDefaultJitterIsUniform` now fails then. |
| `TestPacingDelayOfALinuxGuestIsReported` uses `SO_MAX_PACING_RATE` | Yes | It has no skip, narrower bounds, and no report before the delay. BBR's delay after a pause is now a replay of recorded packets, so no live guest has that case. |
| The firewall's test repeats its first transfer | Yes | The fault and its 2 s are unchanged. The loop had no bound, and now has the package's timeout. |
| The echo handler and the late handshake | Stricter | Only a reset before the first byte is excused, and the second handshake is required. |
| `startPacedGuest` counts bytes and runs two transfers at once | Yes | It had never compared those bytes. |
| The store's `readRecords` | Yes | The listing has the revision of a linearizable read, which keeps its 5 s. Only the listing may take longer. |
| libvirt's fixture sends to a router's MAC address | Yes | Otherwise the new rule for the agent's MAC address would hide the rules for IP addresses. A new test has the former frames. |
| The pattern of `TestHookCoversTheGatewaysInTheOffer` | **No, and restored** | It ignored every rule without an IPv4 address. It now ignores only the new one. |
| The simulator calls `PrepareDevice` on the source | **Easier** | No run now measures the stall of an `Abort` without that call, which a hypervisor written for 0.2.0 does not make. That stall [remains](bugs/abort-waits-for-a-kernel-lock.md), and is now a known issue. Removing the call would bring back failures that depend on the machine's other work. |
| The Makefile runs `internal/gateway/tcp` and `test/inplace` alone | The assertions are, the load is not | Each package still runs once, with the race detector. [Their failures on saturated cores](racing-unit-tests.md) are avoided, not fixed. |
| The upload behind heartbeats, the shared queues, the rollback tests, the client's fake timer, the listing's address range | Yes, or stricter | They gain assertions, or only helpers and fixtures changed. |

| New test | Finding |
| --- | --- |
| `TestKnownBugProxyThatPassesOnlyTLSDelaysAFailover` | It failed in 100 of 100 runs, because [another fix](bugs/late-redirect-to-a-dead-gateway.md) had ended its bug. It is a regular test now. |
| `TestKnownBugDescheduledGVisorGuestRetransmitsSmallSegmentsSlowly` | It used a CPU for 1.7 s beside the Linux guests, and now precedes them. |
| `TestKnownBugLostClientsFillTheSendBufferInAUserNamespace` | No other Go test needs user namespaces. It now skips without them. |

### The deadline of a failed failover

In 0.2.0, docs/client-library.md said "within 30 s of the loss", and docs/guarantees.md 30 s later than without failover. The first page now agrees with the second. Neither version's code keeps the first sentence, so it was not restored: the 30 s begin when the client knows of the loss, and one more search follows them. These are virtual times from a gateway's failure to `gateway_lost`, with the client's fake fleet and a verdict at 3.3 s:

| Client | Without failover | The successors refuse TCP | They accept, and never answer |
| --- | --- | --- | --- |
| 0.2.0 without UDP, 20 runs | 4.5 s | | 36.5 s |
| Present, without UDP, 20 runs | 3.9 s | | 33.9 to 36.6 s |
| Present, with UDP, 3 runs | 3.5 s | 33.7 s | 34.8 to 35.7 s |

So the present sentence is exceeded too, by up to 2.8 s, as it was in 0.2.0 by 2.0 s. The workloads' checker allows 40 s. That is now a known issue, with `TestKnownBugLastSearchDelaysTheEndOfAFailedFailover`. No fix was tried.
