# The independent check

**Problem.** The other tests were written with the code, and each stages one fault. The promises also have to hold when faults overlap, and for a reader who knows only the documents. `test/promises` records a history and checks it afterwards.

## Choices

- **Linux guests that run the checker's own program.** The `netstack` guests' echo needs no root, but shows only the client's side. It cannot show when a guest is reset, or that a packet reached the wrong VM, whose TCP would refuse it silently. The guest therefore reads a raw socket, and every 32 bytes name their VM.
- **Rolling keys for Porcupine.** A call with an unknown outcome stays open forever, and the search is exponential in such calls (reasoned, not measured). Four fresh keys every 10 s keep each key's history short.
- **Three nodes that a soak never restarts.** Otherwise the faults would hide every leak.

## Removing the safeguards

With 12 VMs, 64 clients and seed 1:

| Removed | Violations |
| --- | --- |
| VM ID check | 568 packets at the wrong guest |
| Resume retransmission | 16 stalls over 2 s |
| Verdict | 57 late client resets, 74 late guest resets |
| Drain check | 4 sessions after the drain |
| Epoch comparison, everywhere | 180 decreasing epochs, 18 stalls, 14 wrong resets, 62 failed dials |
| Epoch comparison, at gateways only | **None at first**, then 391 decreasing epochs |

A gateway that follows an old record is redirected by the old host well within 2 s, so no client saw a violation. The check now also watches the epochs in the listings.

The first version replayed every packet after 3 s throughout the run. A replay is also a retransmission, so it could hide a missing one; it is now a fault that comes and goes. For the same reason, the build without the resume retransmission also lacks the host's buffer and the 500 ms cap on the timeout. That each of those keeps the 2 s by itself is reasoned from the code.

## Findings

1. **A guest could crash its gateway** (found by reading RFC 9293 beside the code). With a receive window of zero, a sequence number exactly 2^31 away passed both modular comparisons of the acceptability test, and with a FIN it became a slice bound. The fuzzer's offsets are small, so it never got there. Both ends of a segment now derive from one signed offset.
2. **A gateway exited when it woke from a freeze.** Its next incarnation found a data port still bound. The likely holder is a delayed send of the simulator, since closing a descriptor does not wait for its users. The retry of later incarnations, added at about the same time, covers it.
3. **A lost VM was blamed on its firewall.** After a host's reboot and before the loss report, a dial ended with `connection_refused`, "the guest did not answer the SYN", although the host had told the gateway that it has no such VM. It is now `ingress_unavailable`, with the host as the cause.
4. **Dead gateways circulated among the hosts forever.** An hour's soak cannot outlast the hour's retention, so one of 9 minutes ran on a build that keeps tombstones and verdicts for 90 s. Both levelled off, but a host's location records grew from 11 to 44. Another host had restarted with a state file older than the verdicts, and its handoffs spread two dead registrations. Each host removed them every 30 s and got them back with the next handoff, so it awaited their acknowledgments without end. A host with a current feed no longer passes on a registration that is silent and unlisted.
5. **The scenario was wrong once.** It restarted all control nodes every 8 s, which restarts the 10 s quarantines as documented, and 14 addresses ran out. That run now has a second ingress range.

At a load average of 400 on 32 cores, three of five concurrent runs had six stalls of 2.2 to 3.0 s, five of them within the same 8 s. Every session of the affected VMs advanced in steps of 0.3 to 1 s then, also between migrations, so the likely cause is CPU starvation. The limit is unchanged, and the report now states how late the recorder's timers were.

## Read without a finding

The Geneve parser (RFC 8926), the resets and challenge ACKs (RFC 5961), the use of `crypto/tls` on a non-blocking transport, the mesh's replay window and the socket options.

Not tested: Linux is known to refuse `UDP_SEGMENT` with `EIO` on an IPsec route, and before 6.11 on a device without checksum offload. The sender has no fallback for that. The test kernel has no ESP, and accepts such sends with the offload disabled.

## The first hour's soak

Binaries of 483bc4d, on a machine that builds and workloads shared: 84,144 sessions, 10,822 migrations, 800 removed VMs and 1,313 faults. No byte was wrong or misdelivered, and every reset came within 5 s. Goroutines, descriptors, resident memory and the hosts' records stayed flat, and the store grew from 16.8 to 17.8 MB. Tombstones and verdicts last an hour, so they grew throughout, within the number of their events.

The record fails the check on two rules:

- Three dials ended with `connection_refused`. That matches finding 3 above, which those binaries lack the fix for.
- **One of 13,678 stalls broke P1.** A bulk echo session to a Linux guest was paused for 3.4 s while the network replayed datagrams. It progressed for 22 ms after the resume, during which the client half-closed, and then received nothing for 12.7 s, through two further migrations. It then ended with every byte. The gateway repeats its ACK at each resume, so the guest was probably waiting for its own timer: 12.7 s is close to a 200 ms timeout after six backoffs. A segment lost from the TAP queue, with a timeout that the pause had inflated, would fit. There was no packet capture. A later stress found a matching stall with another cause, BBR's pacing timer: see [linux-guest-timers.md](linux-guest-timers.md).

## The second check

Host-side retransmission, repeated tail loss probes, HMAC tickets and the SYN gate changed the paths that the first check had covered. A new comparison of the documents with the rules showed two gaps, and each got a cluster:

- **Published services.** Each VM has its own service, so a cached answer that reached the VM's successor would show as a foreign packet. Linux gives a RST's error to the first system call and EOF to later reads, so the client also looks at its writer's error. The public addresses are on loopback: the takeover's resets are real, the move by ARP is not.
- **Constant loss of 1%.** The loss fault lasts 3 s and excuses stalls, so no rule had bounded a stall under loss.

A guest now records `TCP_INFO` of a stalled socket, which the first soak's violation lacked.

| Finding | Outcome |
| --- | --- |
| After a draining gateway's refusal, a dial began again with the frozen gateway that it had just skipped. A client with 1.2 s of connect latency took 8.3 s, and one failed at 10 s on overloaded CPUs. | Fixed: the skipped offers go last. |
| A dial waited 3 s for its paused VM, its gateway froze, and the connect timeout ended before another gateway answered. Both sequences are inferred from the times and the code. | The first response was an exemption in the rule, which [the review](test-change-review.md) rejected. Now the client excludes pauses from the timeout. |
| A broker without quorum answers `NXDOMAIN` for a newer service until it notices, for up to 5 s. | At first documented and exempted. Since fixed, and the exemption is gone: see [broker-reads.md](broker-reads.md#negative-dns-answers). |

Eleven clusters on 8 CPUs had one stall of 2.07 s, with timers up to 0.7 s late. Two clusters on 2 CPUs, with the race detector, had eight of over 2 s and two failed dials, with timers 1 s late. Each of those two passed alone on 2 CPUs, so a small machine now runs them in turn.

On 2755965, all four clusters passed with seeds 1 and 108, and so did the lossy one with seed 103, which had shown the second finding. Each removal was detected:

| Removed | Violations of its rule |
| --- | --- |
| VM ID check | 377 |
| Epoch comparison, everywhere and at gateways only | 263 and 261 |
| Resume retransmission | 24; 5 and 15 in two earlier runs |
| Verdict | 37 at clients, 66 at guests |
| Drain check | 8 |
| Drain check, for published sessions | **None at first**, because a draining gateway also closes its listeners. Without that too, 7. |
| A backup's resets | 33 |

## The second hour's soak

Binaries of 53b9116, with 10 VMs and 84 clients (72 in the first soak), on 8 CPUs. Workloads that saturated the whole machine ran beside it for about 9 minutes, and builds and tests for most of the rest. The recorder's timers were at most 48 ms late. It had 106,076 sessions, 10,853 migrations, 793 removed VMs and 1,317 faults, and no published service.

No byte was wrong or misdelivered, every reset came within 5 s, and none of 13,613 stalls broke P1.

**The record fails the check on one rule.** Four dials ended with `ingress_unavailable` after 10 to 11 s, although a gateway was ready. In each, a gateway's loss began during a pause of over 3 s of the dial's VM; for two, the audit log shows that this gateway had accepted the ticket. That is the second finding above, whose fix those binaries lack. That fix alone might not have sufficed: those two had already spent 4.4 s before the acceptance, with a frozen gateway as their first offer. [client-failover.md](client-failover.md#gateways-that-fail-in-turn) has the four sequences and the later fix.

| Median of the second and the last 10 minutes | `control-0` | `gateway-0` | `host-0` |
| --- | --- | --- | --- |
| Resident memory, MB | 97, 103 | 83, 76 | 57, 60 |
| Goroutines | 181, 176 | 37, 37 | 36, 36 |
| Descriptors | 58, 58 | 59, 60 | 28, 28 |
| Location records, with forwarding entries | | | 23, 24 |
| Store's database, MB | 16.8, 16.8 | | |
| Data directory, MB | 33.6, 42.0 | | 0.16, 0.18 |

All are within the limits, but the control node's memory rose in every window. So did its tombstones and gateway records, to 787 and 241 with 791 and 242 due. They last an hour, so this run cannot show that either levels off.

## The third check

Since the second check, the dial's failover, the DNS answers, the guard against a guest's pacing and the backups' replication had changed, and gateways had begun to refuse sessions under overload. The rules had lost three exemptions.

The previous run had detected the removal of the drain check by one violation. That needs a client that holds a ticket for the drained gateway at the right moment. By a rough estimate the 20 delayed clients give three such tickets, and none if the control plane is down then. The runs now have a second drain. It begins once the brokers have issued a ticket for that gateway to one further client for each VM, and those connect 100 ms after the command has returned. In the run with published services, they connect to its public address. The first drain stays, because it can begin during an outage.

`go test ./test/promises -count=1 -v -safeguards -timeout 20m` ran once, with seed 1 and the programs of a763a39, on 30 CPUs. It passed in 248 s. The recorders' timers were at most 4 ms late.

| Cluster | Sessions | Migrations | Faults | Violations |
| --- | --- | --- | --- | --- |
| Fleet | 1,575 | 137 | 26 | 0 |
| Published services | 1,449 | 136 | 26 | 0 |
| Lossy tunnels | 538 | 55 | 4 | 0 |
| Restarted agents | 296 | 34 | 6 | 0 |

| Removed | Violations of its rule |
| --- | --- |
| VM ID check | 1,205 |
| Epoch comparison, everywhere and at gateways only | 445 and 715 |
| Resume retransmission | 40 |
| Verdict | 28 at clients, 58 at guests |
| Drain check | 22 |
| Drain check, for published sessions | 23 |
| A backup's resets | 31 |

On a0b58e0, the four clusters passed again with seed 1 under the race detector, and with seed 2 without it (4,208 sessions, 61 faults). With seed 2, the two builds without the drain check had 19 and 20 violations.

A comparison with the documents found promises that were neither checked nor listed as left to other tests: a single location path, the 0.5 s after a host's cut, slow readers, idle sessions, the quarantines' lengths and three conditions of coverage. The check's README now lists them.

## The third hour's soak

`-soak DIR -run Soak -duration 1h -vms 10 -clients 84` ran once, with seed 1 and the programs and checker of 5e79be1, on a virtual machine with 8 cores. That checker lacks the second drain. The run had 131,967 sessions, 10,995 migrations, 781 removed VMs and 1,355 faults, and no published service. The recorder's timers were at most 94 ms late.

**The record passes every rule.** No byte was wrong or misdelivered, and none of 16,327 stalls broke P1. All 6,912 resets at clients and 6,188 at guests came in time. None of the 5,301 failed dials lacked a permitted cause, so the second soak's failure did not recur.

| Median of the second and the last 10 minutes | `control-0` | `gateway-0` | `host-0` |
| --- | --- | --- | --- |
| Resident memory, MB | 96, 86 | 71, 76 | 60, 62 |
| Heap target, MB | 37, 41 | 36, 39 | 21, 22 |
| Goroutines | 177, 178 | 37, 37 | 36, 35 |
| Descriptors | 55, 55 | 67, 68 | 25, 25 |
| Location records, with forwarding entries | | | 21, 22 |
| Store's database, MB | 16.8, 18.6 | | |
| Data directory, MB | 21.0, 22.8 | | 0.16, 0.15 |

Goroutines, descriptors and the host's records and memory stayed flat. The rest is within the limits, but not flat:

- **Tombstones and gateway records** grew throughout, to 778 and 291 with 778 and 292 due. They last an hour, so this run cannot show that they level off. The control node's heap target rose with them by 4 MB, as in the second soak. [store-restart.md](store-restart.md#growth-in-the-soak) has the run with a short retention.
- **The gateway's resident memory** rose in every window, by 5 MB in 40 minutes, whereas it had fallen in the second soak. Its heap target varied between 36 and 39 MB. There is no heap profile, so a slow leak is not excluded.
- **The database file** shrank from 16.8 to 1.8 MB in the 44th minute, when the control node's resident memory also fell. In the 55th it grew by 16.8 MB at once. The likely causes are a snapshot from the leader, which has no preallocated space, and bbolt's next allocation of 16 MiB; the logs were not kept. So the content was about 1.8 MB and still growing, and this gauge misses growth within such a step. A run whose second window had the small file would fail without a leak.

The soak is checked only at its end. For earlier results, five runs of 10 minutes with 6 VMs and 32 clients ran beside it, one after another. The machine was 57% idle on average.

| Cluster | Seed | Sessions | Migrations | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| Fleet | 2 | 11,540 | 1,117 | 232 | 0 |
| Published services | 3 | 11,810 | 1,120 | 230 | 0 |
| Lossy tunnels | 4 | 12,362 | 1,137 | 98 | 0 |
| Restarted agents | 5 | 9,953 | 1,134 | 256 | 0 |
| Fleet | 6 | 11,855 | 1,147 | 228 | 0 |

## The fourth and fifth soaks

Both had 10 VMs and 84 clients on 8 virtual cores. The fourth ran for 130 minutes, with bd5d9fa and seed 2. The fifth ran for an hour, with 8fffc84 and seed 3.

| | Sessions | Migrations | Faults | Violations of a promise |
| --- | --- | --- | --- | --- |
| Fourth | 284,531 | 23,388 | 2,945 | None |
| Fifth | 132,671 | 10,852 | 1,363 | 4 stalls of 2.8 s, among 16,647 ([linux-guest-timers.md](linux-guest-timers.md#a-tail-loss-probe-is-not-a-timeout)) |

The fourth shows what happens after the hour of retention. Medians of its last three windows of 22 minutes:

| | `control-0` | `gateway-0` | `host-0` |
| --- | --- | --- | --- |
| Resident memory, MB | 106, 108, 93 | 81, 80, 80 | 67, 68, 68 |
| Heap target, MB | 41, 42, 40 | 40, 38, 38 | 22, 22, 22 |
| Goroutines | 177, 180, 178 | 37, 37, 37 | 36, 36, 36 |
| Descriptors | 56, 56, 55 | 69, 68, 68 | 25, 25, 25 |
| Tombstones | 766, 757, 761 | | |
| Gateway records | 270, 270, 269 | | |
| Location records | | | 22, 22, 22 |
| Store's used bytes, MB | 1.4, 1.3, 1.8 | | |

So the records and the gateway's memory level off after an hour. The heap profiles agree: between the 70th and the 100th minute, no function's live memory grew by more than 0.3 MB.

**The store's size was not flat.** It fell to 1.1 MB at each compaction, but compactions were irregular, and none came in the last 11 minutes, in which it reached 3.2 MB. A member compacted only if it led at its own tick, and the faults changed the leader every few seconds. Every member compacts now.

Both soaks failed the first rule for the used bytes, which compared them with the second window. It could not pass, since the records grow for an hour, but the fourth's last median also shows the missing compactions. The soak now checks the interval between compactions, and the size after them against the number of records. It also keeps the first rule, with an allowance for the records. The constants come from these two runs, which both fail the check of the interval.

A sixth soak of 22 minutes had both fixes (3554951, seed 3). Its 49,015 sessions and 500 faults broke no promise. The store was mostly compacted every minute, but once not for 245 s, which **fails** the new check. Its cause is not known. A likely one is that the restarted members never ran for a minute, and that a fault met each tick of `control-0`, which does not retry before its next. No run of an hour has the two fixes.

The whole check passed on 3554951 with seed 2, and detected all eight removed safeguards.

## The fourth check

**Problem.** The check passed on fc94469, which loses sessions in a patch wave, after a restore and in a partition, and reports a truncated upload as a success. Its guests only echoed, its old disks were from before the first session, and each partition cut off one node. Its list of promises "left to other tests" named most of the broken ones.

### Choices

- **No hook in the programs**, so that the same check runs on older ones. A proxy on the agent's socket starts a fault at an exact call of a migration.
- **The session's ID selects the guest's behavior**, since a published service has one port.
- **Partitions are drawn until they meet a condition**, one for each outcome of the verdict rule. Eight unconditional draws would miss some outcomes.
- **A backup and a restore are operations of the linearizability model**, and so need no exemption.
- **Two exemptions became narrower.** A host's fault no longer excuses a stall after the VM has resumed elsewhere, and an agent's restart on its current disk no longer excuses a missing reset.

Three rules became wider. The first two follow the design's conditions:

- The 5 s of a reset count from the time since which a quorum runs. With two gateways, and two of four agents restarting, a verdict rightly took 6 s.
- A session whose gateway and VM are both on a losing side may last until the partition ends.
- The epoch rule skips a listed session without a host. Its guest connection has closed, and it shows epoch 0. With echoing guests, no listing had caught that state.

`RestartedAgents` no longer deletes VMs at random; `InterruptedMigrations` does that with standalone agents.

### What it took to find the old faults

| Fault of fc94469 | Attempts, and the runs that found it |
| --- | --- |
| A state file's entry resets a live session | Needs the same address and port, so 1,000 idle sessions. With copies of all hosts' disks: 4 of 8. With copies and restarts of that VM's host: 8 of 8. |
| An agent resets by the address alone | 0 of 5 with those disks. By reading, their registrations lead the agent to the new gateways at once. With a disk from a gateway's downtime: 3 of 3. |
| A restored deadline resets sessions | Backups at random times: 2 of 3. Two backups now wait for a finished drain: 1 of 1, with one violation. |
| A late `Pause` | The build without the expected epoch passed twice while the proxy closed the late call's connection at once. It fails since the connection stays open. |

With seed 1, all eight clusters fail on fc94469:

| Cluster | Violations, and their cause |
| --- | --- |
| `Fleet`, `LossyTunnels` | 12 and 3 guest connections that were reset late or never |
| `PublishedServices` | 63 streams without their urgent byte |
| `RestartedAgents` | 13 live sessions reset; 6 guests reset under a client that noticed nothing |
| `InterruptedMigrations` | A stall and 2 failed migrations after a late `Pause` |
| `Partitions` | 114 sessions lost without a quorum against their gateway; 24 late resets |
| `RestoredStores` | 48 answers of an empty store; 7 sessions open after `drain --wait`; 2 ignored undrains |
| `Guests` | 12 truncated uploads reported as complete; 10 clients that outlived their guest's connection; 56 stalls, with a changed MAC address or a half-close that `connect` hid |

### Findings in the new code

| Finding | Outcome |
| --- | --- |
| 30 ms after a partition without any quorum had healed, two live gateways got verdicts. Witnesses of several sides added up before the next heartbeat. | Fixed: the observer asks the suspect last. |
| By reading: a losing gateway that still heard one node kept its clients waiting. The check then showed 4 late resets. | Fixed |
| A replayed SYN on a half-closed connection made the guest's firewall drop every later ACK. | Fixed: the agent drops that SYN. |
| A dial that waited for a paused VM failed for good at its gateway's drain deadline. | Not seen again after a fix |
| Deterministic, 5 of 200 seeds: a saved connection of a dead gateway was never reset behind a firewall, once the address had a new holder. | Fixed: it also gets tickle SYNs. |
| After a resume, a guest with a firewall accepted no ACK for 4.1 s. | A held ACK could be older than the firewall's window, which is fixed. The stall itself was not reproduced. |
| The simulator's partitions filtered a hypervisor's outgoing connection, so a migration between two sides could hang. | Fixed |
| After the first fix above, neither the simulation nor the tests of `liveness` noticed the removal of the confirmations' expiry or of the limit on a frozen witness's silence. | `deterministic.TestWitnessFaultsCauseNoVerdict` detects both with every seed. |

One deterministic violation was the invariant's own error: it expected a reset after the store had forgotten the verdict.

Two runs failed at load averages of 140 to 200 on 24 CPUs, with timers up to 1.9 s late. In the first, six clusters stalled within the same 3 s. The second had stalls of 2.0 to 2.8 s besides the finding above. **Two of those are unexplained**, since each met one session while others of its VM and gateway advanced. They did not recur in 3 minutes with the same seed.

On b6fc026 all clusters passed with seed 1 in 122 s. On b7e1082 they passed with seed 5 and `-duration 3m`: 52,077 sessions, 2,758 migrations and 535 faults. Each of the 20 removed safeguards was detected in its last run. Four had at first been missed: two edits no longer removed their safeguard, and two needed the stronger faults above.

### With fallback tickets, and under the race detector

A gateway is now also lost during another's drain and during a control-plane outage. Seeds 6 and 7 passed, the latter with fallback tickets (53a4e6c). A run at a load average of 325 failed with stalls of 2.0 to 2.2 s. It also showed that the rule for a guest's reset lacked a drain's deadline as a cause.

The race detector instruments the recorder, and not the daemons. With it, all three runs of the eight clusters on the loaded machine failed, mostly with stalls in the same seconds. On two reserved CPUs:

| Cluster | Race detector | Runs that passed |
| --- | --- | --- |
| `Fleet`, `Guests`, `InterruptedMigrations` | yes | 1 of 1 each |
| `RestartedAgents` | no | 1 of 1 |
| `RestartedAgents` | yes, also in the guests | **0 of 2**, with 74 and 254 stalls |
| `RestartedAgents` | yes, but not in the guests | **1 of 3**, with 7 and 63 stalls and timers 1 s late |

Open:

- On 5163640, one bulk session to a guest with a firewall stalled for 3.3 s, from 0.6 s after a resume. No fault was in effect, no timer was late, and the VM's other sessions advanced.
- A migration may fail for 0.5 s after an agent's restart, until the hypervisor has attached the VM. Several overloaded runs exceeded that. The rule should use the time of that call instead.

### Separate users, and a review of the congestion control

All clients of the check shared two `Client` values, so other sessions' frames and queries helped an idle one, and no standby connection met a drain or an outage. `-extended` adds separate users, token deletions, a smaller MTU and a longer route. It is off by default, because it has not run under the race detector.

On d84ed36, seeds 31 to 33 with `-extended` had 67,775 sessions (6,328 without a broker), 3,621 migrations and 646 faults. **21 of 24 clusters passed.** Each of the others had one stall:

| Cluster, seed | Stall | Cause |
| --- | --- | --- |
| `RestoredStores`, 32 | 2.41 s | A second pause began while a repair had shrunk the guest's window to 32 bytes. Linux then answers a probe at that window's edge, below RCV.NXT, and the gateway ignored all eight answers (2.12 s). This is from `TCP_INFO` and a scripted test, not a packet trace. 747686e accepts those answers; the seeds were not repeated on it. |
| `Guests`, 33 | 2.13 s | The same, by its window and duration. It had begun at the previous resume. |
| `RestartedAgents`, 31 | 2.13 s | Probably CPU starvation: four clusters shared six CPUs, the recorder's timers were late for 0.9 s of it, and twelve other sessions of the VM stalled with it. |

Of the 26 removed safeguards, 22 were detected, four of them on an earlier commit, and two were not run to their end. **The expected epoch of `Pause` and the order of drain decisions were not detected**, in one run each. Why is unknown.

A separate rule for sessions with heartbeat datagrams missed the removal of their timeout, which the ordinary rule for resets detected. It was dropped.

The stall rule sees only gaps, so it cannot find a session that is merely throttled. Reading the first congestion control found that it paced a longer route as if it were a queue. With 50 ms more in each direction and requests of 60 kB every 200 ms, `ovgate-sim` measured:

| Code | Longest stall, ms |
| --- | --- |
| fc94469 | 164 |
| e18a971 | 10,155 |
| e18a971 without pacing | 315, 145, 2,660, 871 (shared CPUs) |
| c5c920b, which paces only a growing delay | 3,570, 7,239, 12,194, 6,799 (shared CPUs) |
| d84ed36, with 2 hosts; with 24 | 202; 121, 203 |

With a delay of 40 ms and a jitter of 40 ms, which reorders packets, the same load stalled for 16 to 17 s on fc94469 and on c5c920b, and also without pacing. That is not diagnosed.

## The fifth check

**Problem.** Transfers and failover had clusters, but a failover's wait had no rule of its own, and an idle session could wait unnoticed. Upgrades in place, degraded gateways, revocations and session limits had no events. Zones, HTTPS and real address changes still have none; the check's README lists them.

Six clusters were added for `-extended`. Six builds, each without one safeguard, fail the new rules with 6 to 122 violations.

### Findings

| Finding | Outcome |
| --- | --- |
| A bulk session hung for good after migrations in quick succession on a long route. | [Fixed](bugs/endless-probing-at-a-shrunk-window.md). A second hang remains. |
| An isolated successor kept its failover clients waiting after its incarnation had ended. | [Fixed](bugs/ended-successor-holds-clients.md) |
| The rules expected [an isolated gateway to survive](bugs/check-expects-isolated-gateway-to-survive.md), and took [the wait before a planned abort](bugs/idle-client-counted-as-absent.md) for a stall. | Both rules replaced |
| A session that moved before its dial returned had its successor's incarnation with the first gateway's address. | The address rule skips it. |
| The end of a run aborted blocked uploads of plain TCP clients. Their guests' reset then takes 10 min on a published port, and never comes through `forward`, which is an open bug. | Those sessions now end with their guest's reset. |

A failover's deadline was at first 5 s, which found the second fault. On saturated cores it was then missed once by 32 ms, with an isolated gateway. No document promises 5 s, so it is now P3's 5 s and the 2 s from the verdict. The earlier rules allowed 7 to 8 s, and only for sessions with bytes due.

The whole extended run is not in CI. Its seed 1 passed no complete round: two failed for the successor's fault, and the third found the hang. Three of its clusters joined CI, after passing 7 of 7 (`Partitions`) and 6 of 6 runs (`LatePauses`, `RolledBackDeadlines`).

### Three new seeds

All 18 clusters ran with `-extended` on the programs of 1731d567, without the race detector, six or seven at a time on 11 shared cores.

| Seed | Sessions | Migrations | Faults | Clusters that passed |
| --- | --- | --- | --- | --- |
| 70741 | 38,846 | 2,385 | 344 | 15 |
| 70742 | 37,925 | 2,516 | 339 | 17 |
| 70743 | 40,086 | 2,381 | 340 | 16 |

No byte was wrong or misdelivered, and no EOF was false. **Four clusters broke a promise, and those faults are open:**

| Cluster, seed | Violation | What the record shows |
| --- | --- | --- |
| `LongRoutes`, 70743 | One session hung. | Its guest has a firewall, and had 83 segments for which no ACK arrived. The other hangs without a trace had such guests too. |
| `LongRoutes`, 70741 | Two stalls of 3.8 s | The guest had the repair's window of 32 bytes, and waited for its persist timer, with a timeout of 1.5 s and two backoffs. |
| `PublishedServices`, 70741 | One stall of 3.5 s | The VM resumed while the MTU was 1,200 bytes. Its guest wrote the last bytes and closed 0.2 s later, and they arrived just after the MTU was restored. We infer that a full segment was dropped until then. |
| `Transfers`, 70741 | One idle guest was not reset in the run's remaining 32 s. | Its session had moved twice. The second gateway was killed, and the third got its verdict during an aborted migration. The first, which leased the address, still ran. The VM has a firewall, and its five other sessions of that gateway were reset at the resume. [Since fixed](bugs/tombstone-tickles-dropped.md). |

The other two failures were the check's:

| Cluster, seed | Cause |
| --- | --- |
| `PublishedServices`, 70743 | The abort at the end of the run, as above. It was corrected afterwards. |
| `Policy`, 70742 | Two dials retried for 10 s, presumably at the tenant's limit, and returned their last failure: a ticket of a gateway that had restarted 3.8 s earlier. The rule allows for 3 s, and is unchanged. |
