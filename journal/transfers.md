# Moving a session between gateways

## The problem

A drain never finished: shells stay open for weeks, and in a trial 0 of 12 survived a reboot of the gateways. [Reattachment](reattachment.md) lets a session replace its client's connection, and [fencing](session-fencing.md) lets another gateway use its guest connection. This entry is about the gateways in between: who owns a session, what travels, and how fast.

## Ownership

`transfer.Table` is a state machine without I/O, one for each event loop. The successor stores, the holder commits irrevocably, and only then the successor claims. It has replaced the model gateway in `TestTransfers`. Its I/O was written first, and the end-to-end tests showed none of the faults below.

The model's tombstones could read the whole simulation: whether anybody held the session, its last term, and whether the guest still had the socket. Real ones must ask.

| How a tombstone learns that nobody has the session | Judgment |
| --- | --- |
| It expires after a time | The prototype's minute. A session lasts weeks, and so can a stale record. |
| It claims a higher term after the holder's verdict, and the agent decides | No message between gateways. But an agent without a record grants anything, and the holder may only have retired. |
| It polls the holder each second | 18,750 messages a second after one rebalancing, for as long as the sessions last |
| The holder reports the end, a poll each 30 s covers a lost report, and a verdict starts a search among all gateways | Chosen |

### What the simulation found

Each count is of seeds with about 6 simulated minutes.

| Finding | Seeds | Rule |
| --- | --- | --- |
| Two tombstones reset one orphan. The first gateway then reused the port, and the other's claim, 12 s late, took the new connection at an agent without a record. | 5 of 300 | While the gateway with the address lives, only it resets. After its verdict nobody opens a connection on that address. |
| That rule made two tombstones wait for each other: the first followed the second, which searched. Only the poll ended that. | At least 25 of 600 | A search's inquiry carries the dead holder and its term. |
| An orphan's claim got Conflict for ever, and its claims kept the agent from resetting the later, dead session. | 3 of 600 | Conflict is final for an orphan. |
| A stale tombstone of an earlier session answered that the connection had been replaced. | 1 of 600 | Only a live session says that. |

600 seeds pass now, with 157,121 transfers.

Two checks of the simulation had relied on the model's knowledge. "The last term is never refused" now exempts an orphan, whose tombstone may guess a dead holder's term. The first guess was that only two tombstones could collide, and most seeds still failed. "Only the holder's packets arrive" now exempts a RST for a session that no live gateway has. Six checks were added: one holder at a time, no superseded holder, no discarded commit, no reset of a held session, no reuse of its port, and no orphan's claim on a live connection.

| Safeguard removed | Seeds that fail, of 40 |
| --- | --- |
| Irrevocable commit; search before a reset; the holder's answer to a tombstone | 40 each |
| The attempt number in an answer | 15 |
| News of a search | 3 |
| The first gateway's reset | 1 |

## Resets must not wait for bystanders

An agent whose record has a gap asked every adopter before a reset, without a limit. As soon as all gateways adopt, a second crash or one partition would have delayed every reset after an agent's restart or a QEMU migration, also in a fleet that has never moved a session.

| Whom to ask after a crash | Judgment |
| --- | --- |
| Every adopter that the agent hears | A gateway that dies 2 s after the first is still heard at the verdict, and delays the resets beyond 5 s. |
| Those that the verdict names | A crashed gateway signs nothing. |
| Those whose heartbeats list the address | The list grows with each upgrade. |
| The same with a filter of 64 bits that only grows | Chosen. It needs no ordering, and a collision only means a question. |

A new peer counts until its first heartbeat is 2.5 s overdue. In `TestSecondCrashDelaysNoReset`, the guests are reset 3.4 s after the first crash.

At first a gateway waited a second between its last commit and its retirement, so that the successor's heartbeats would precede the verdict. That did not cover a successor that is cut off from the host. A retirement owes no timely reset, so after one the agent asks every adopter, and the delay is gone.

The resets of a crash still wait for a silent gateway that has stored any session with that address, if the record has a gap. After a rebalancing or a drain, that is most gateways, and they may indeed hold the connection.

The other remaining case: a holder transfers a session and later crashes, the agent has a stale record, and the successor has been cut off from that agent since before it could tell it. The session is then reset instead of waiting for the partition's end.

## The snapshot

| Option | Judgment |
| --- | --- |
| Export, tear down, and import locally after a refusal | One path for both outcomes, but each refusal would cost the client its connection. |
| Keep relaying to the client after the export | The client would get bytes that the successor believes unsent. |
| Keep the objects, and stop their input and output | Chosen. A closed leg stands in for the client's, and the guest leg is paused. |

The snapshot has what the two ends have agreed on or promised: sequence numbers, options, both queues, the window's edge, and the data beyond a gap, since a SACK block has promised it. Timers, the congestion window and a repair in progress start again, as after a migration. Times travel on the holder's clock with the time of the freeze, so a timeout keeps its age. They can be negative on a young successor. The timestamp clock continues from its value, and takes no step.

Each of `tcp`, `session` and `loop` has a test that fails for a field that is neither exported nor listed as rebuilt.

Two things happen after the freeze and must still reach the successor:

- **The guest's packets.** The prototype dropped them, which cost a sending guest its retransmission timeout of 175 ms, and it proposed to wait for silence first. The holder now forwards them until the acknowledgment. Their gain alone was not measured.
- **The end of the client.** An `ssh` that exits during the freeze would leave its session for 12 h. The holder reads the old connection for 3 s, and forwards an End frame or a RST with the attach counter.

The client's bytes after the freeze are not forwarded, because it resends them. A client that was killed during the freeze did not, and its guest lost the end of a complete upload.

| Option | Judgment |
| --- | --- |
| Forward those bytes with the client's end | A live client also resets its old connection, right after it has attached. So each upload in progress would cross the transfer stream again, by up to its window of 16 MiB, ahead of other sessions' snapshots. The successor would also have to keep them beyond an Attach frame. |
| Commit only if the client's socket has no unread byte | A busy upload would never move. |
| Commit only if that socket has no FIN or RST | Chosen, at one `poll` for each transfer. The session thaws, reads the bytes, and moves a second later without a client. |

A kill in the two round trips from the commit to the client's resend still loses the bytes since the freeze, and the guest gets a reset. Forwarding would shorten that time but not end it, since from the Redirect frame on, `Write` keeps its bytes in the client's memory alone.

A session that had its result already crashed the first successor at its end, because the summary for the audit record is taken at the result.

## Ports

An adopted leg has another gateway's address, so a loop finds legs in a map by VM and 4-tuple. With that index, the simplest allocator is a cursor over the loop's shuffled ports that skips the taken ones. Keeping the list of free ports would have needed an owner for each port across transfers, returns and tombstones, and 60,000 tombstones would have used it up.

So a port is now unique only for one port of one VM, and nothing in a loop limits a process to 60,000 sessions. [session-limit.md](session-limit.md) has the limit that replaced it.

## Steady state

A message meets one lookup in that map instead of an array, and each iteration checks an empty table. Together they took 50 to 57 ns with 18,750 legs, against about 35 µs for a round trip on the same cores. The benchmark's `round_trips` could not resolve that on a busy machine: 27,782, 28,285 and 26,929 per CPU-second before, and 21,918, 33,063 and 28,885 after, in alternating runs.

## The stream

The cluster port already had mutual TLS for control nodes. A second ALPN name selects a configuration that accepts only gateways and reaches no HTTP handler. The client port was no option: its admission would queue transfers behind the handshakes that they cause.

Each direction has its own connection, and the receiver confirms each read with a byte. Without that, a stream would sit in TCP's backoff after a partition. A broken stream drops its queue, since the state machine repeats everything but a store, and a store must not arrive twice.

## Pacing

The client's handshake with the successor precedes the freeze, so it is not part of the gap. It is also nearly all of a transfer's cost: on a successor, the handshake and the Attach frame took half of the CPU time, and the stream 7%.

These are single runs at a client round trip of 40 ms. The cluster, the guests and the clients shared 6 virtual cores of a machine whose other cores were busy. No run lost a session or a byte.

| Window of pending transfers | Sessions, and their messages | Drain | Gap p99 |
| --- | --- | --- | --- |
| 1,024, fixed | 11,858; one a second; on 5 cores | 20 s | 17 s |
| +1 for a prompt handshake, -1/2 for a slow one | 14,780; one a second | 24 s | 371 ms |
| The same | 13,016; one a second | 19 s | 399 ms |
| The same | 18,750; one in 4 s | Not done in 18 s | 732 ms |
| +1/4 after the first slow one (chosen) | The same, with a load average of 62 | Not done in 18 s | 508 ms |
| The same | The same, on a quieter machine | 16.5 s | 186 ms |

With a fixed window, saturated clients missed the 2 s of Prepare, and their sessions were frozen behind the queue of handshakes. The window now follows the handshakes' delay beyond three round trips, relative to the shortest so far, since a proxy hides the round trip. With the first steps, it settled where two thirds of the handshakes were slow.

The goal of 10 s is missed on these cores. In the last run, the sessions needed 3 cores without any transfer. In two samples, a transfer took 0.9 and 1.5 ms on its successor, and 0.4 and 0.6 ms in its client. So 18,750 need 24 to 39 core-seconds, or 8 to 13 s on the 3 free cores if those were saturated, which the window avoids. The best second had 2,187 transfers. A gateway with 1 core to spare takes 650 to 1,100 a second, so three such successors suffice for the goal. That is a calculation: `workloads/drain.yaml` asks for 16 cores, and was not run on them.

## What an independent test found

These runs had real processes and Linux guests, and verified every byte. None showed a wrong byte, or a lost session without a crash of its holder.

| Scenario | Result |
| --- | --- |
| Short sessions with half-closes, 2% loss, migrations and a drain every 0.5 s; guests with SYN cookies, or without timestamps and SACK | About 1,000 transfers in each run, none refused, and no socket left |
| The same in a build with 128 ports and a TIME-WAIT of 1 s | No session failed. 154 of 1,546 dials took 1.5 to 5.7 s. The likely cause is the SYN's wait for the denials of the previous session's fence. |
| The holder, the successor or both killed, lost or signaled twice among 200 transfers, also during a pause | Each session continued at both ends, or both were reset within 3.5 s. |
| A session with 17 MB in its queues, moved 8 times | Its queues did not grow. |
| Two such sessions and 100 idle ones, with 20 Mbit/s between the gateways | After 24 s, 15 had not moved. A snapshot that cannot arrive in 2 s also cancels those behind it, and their retries fall on the same times. |

Three faults were fixed:

- **A claim's timeout released the guest leg.** After a pause beyond the host timeout, nobody reset the guest if the first gateway still ran. The aborted leg now keeps claiming, and the timeout lets the previous holder retire.
- **An idle session kept the windows of an earlier upload,** since its holder had no memory pressure, and a successor with less memory refused it each time. Shrinking before every transfer would retract a guest's window without need, so only a retry does it. A detached client cannot release its credit.
- **The grace period of 3 s equaled one freeze timeout and the first retry delay.** A drain's short client timeout then applied to sessions that were about to move. This was found by reading, and has only a unit test, since the short timeout is 10 minutes.

One was not. The claimants of an address are not "usually none": after an upgrade, every successor is one. So a gateway that is silent at a host delays the resets there for another successor's crash, and a second crash 2.3 s after the first delayed them to 5.4 s. Asking only the gateways with an ungranted claim would end that, but needs a record for each such claim, and drops the protection of a transfer whose first claim has not arrived. [pending-claims.md](pending-claims.md) does that.

## The steady state beside 19bcf43

Three alternating runs on a virtual machine with 32 cores, with reattachment and transfers together. `session_mix` took 44.4, 49.1 and 52.3 µs of gateway CPU time for a message, after 45.0, 44.0 and 53.1 with 19bcf43. So the pairs differ by -1%, +12% and -1%, and the medians by +9%. HAProxy's own figure varied from 44 to 60 µs in those runs, which therefore cannot resolve the goal of 5%. Uploads were level or faster in each pair, and downloads 3 and 7% slower in two.

`storm.yaml` varies less. In three alternating runs a message took 79.5, 74.8 and 76.7 µs, after 85.3, 75.2 and 75.8, so the medians differ by 1%. The stall's p99 at 2,000 migrations a minute was 5.4, 5.1 and 6.7 ms, after 14.0, 6.4 and 7.4, and its maximum 47, 39 and 71 ms, after 75, 46 and 48. The first run of 19bcf43 was short of CPU time.
