# Continuing a session after its gateway's crash

## The problem

A session could outlast its client's network and its gateway's drain, but not a crash. The dead gateway had acknowledged bytes of the guest that the client never got, and it alone knew the connection's numbers. A prototype without a copy of those bytes lost half of the shells behind a saturated link. One that acknowledged the guest only after the client doubled the interactive packets, and cut a BBR download by 98%. So the agent keeps the copy.

## A failover is a transfer from a dead holder

After the holder's verdict, the agent drops its packets. Nothing can then change what the guest has, so the agent's record is the state of a frozen session. Reading it has no effect, and any number of gateways may do so. The successor builds an ordinary snapshot and stores it, and the agent's grant replaces the holder's commit. `tcp` and `session` gained no state and no new path.

| How the successor gets the bytes | Judgment |
| --- | --- |
| It claims, and the agent replays them as TCP segments, as in the prototype | The successor then acknowledges far below the guest's SND.UNA, and Linux drops such segments (RFC 5961). A client that does not read would leave the replay stuck at the agent. Not built. |
| It reads them in control messages, and claims afterwards | Chosen. They are authenticated, and a refusal changes nothing. A burst is 20 KB, and 8 run at once, so that they do not crowd out heartbeats. |

| What the guest may already have of the client's stream | Judgment |
| --- | --- |
| Accept ACKs beyond SND.NXT for a while | A new state in `tcp` and in each later snapshot. The guest's segments would be dropped until the client had resent. |
| The agent copies that direction too | A copy of every uploaded byte. |
| The client resends it before the claim | Chosen. It costs one round trip, also when nothing is outstanding, because probes repeat the last 19 acknowledged bytes. Zeros there would be wrong bytes for a guest that was reverted to a snapshot. |

The design's review asked for the client's confirmation of one successor, since two claims could win one term. Here a grant compares the term and the numbers that the successor has read, and needs a verified fence. A successor sends nothing without its grant. A second one is told the winner, and redirects the client.

## What the agent must know

It may grant only if the guest still has each byte that neither it nor the client has. That needs the highest ACK that the guest was ever given.

| Source | Judgment |
| --- | --- |
| The packets since the record began | After a resume, the gateway holds its ACK at an old value on purpose. A new record would believe it. |
| The holder's claim | It covers all earlier packets, and the record all later ones. Chosen, so a session with failover has a fence from its start. |

The client's position travels in the tunnel option's 24 reserved bits. A distance from the ACK would have needed the ACK, which is written after the header, so the mark has the position's low bits in units of 8 bytes. Only the end of a download gets a packet of its own.

The design stored only contiguous bytes. But a full device queue loses a guest's segment before the agent has it, and the gateway acknowledges the later ones as soon as the gap is filled. So the record has ranges.

## What the simulation found

`TestFailovers` runs the real tables of agents and gateways, with the guests' bytes. It was written before the I/O. 600 seeds pass, with 23,865 failovers.

| Finding | Rule |
| --- | --- |
| A successor died within 600 ms, and its session inherited the first holder's deadline. | Each grant restarts the wait. |
| A handoff had only the first range. | It has all, the newest first. |
| A holder committed a transfer and died. The client failed over, the agent lost its record, and the cut-off successor's older term was granted. | A claim whose predecessor has a verdict needs a verified fence. A session with failover does not move on without a grant. |
| The same with a tombstone, whose claim then reset the live session | So does a tombstone's. After the refusal no failover can follow, so it searches again and then claims without that condition. |
| A successor missed its grant and discarded the session. Nobody reset the guest. | It becomes a tombstone. |
| That tombstone and the previous holder's followed each other for ever. | An inquiry from the followed gateway starts a search. |
| A late ACK or RST of an earlier connection on the same ports corrupted or removed the record. | Numbers count only near the record's. |
| A late duplicate of the SYN removed the record, and a late claim then created one with old numbers. The successor got a gap. | A SYN removes only a record that has had a claim. |

Four other failures were faults of the model or its checks. It changed a query that the network then delivered again. It let a client revive a session whose result it had. It leased an address again after 5 s. And it expected a failover after a successor had died before its first grant: the fence then names a live gateway, and the session is lost.

With `-safeguards`, the default 40 seeds detect the removal of five rules: the verdict, the verified fence, the coverage of the client's position, and the postponed reset and tombstone. They miss three others, which have unit tests in `conntrack`: the unchanged record, the restarted wait, and the claim that needs a fence.

The end-to-end tests then passed at their first run. `test/promises` found one more loss. A cut-off gateway ends its own incarnation and sends `gateway_lost`. The client ignored that on an attached connection, reattached at once, and got the same frame as the answer.

## Thousands of clients at once

`workloads/failover.yaml` has a separate client for each session, and a round trip of 40 ms. The nodes, the guests and the clients shared 4 virtual cores of a machine with a load average of 50 to 120.

| Client | Sessions | 99.9% continue, from the verdict |
| --- | --- | --- |
| Searches for a successor, and polls its holder meanwhile | 3,000 | The first after 13 s, and a third of them within 22 s |
| Tries one of its holder's witnesses, and sends no query meanwhile (chosen) | 3,000 | 2.2 s |
| The same | 2,500 | 1.6 s, 1.1 s, and 2.5 s beside a compiler |
| The same | 20,000, with a message in 10 s | None within 50 s |

A killed gateway's clients have about 2.6 s from the missed heartbeat to the verdict, so they connect first and the successor waits. In a profile of the 5.5 s after the kill, each session cost its client 2.6 ms, its successor 1.8 ms and its host 0.8 ms, with its ordinary traffic. A quarter of the client's part is its polls and verdict queries, and 44% of the successor's is the handshake.

So 20,000 need about 100 core-seconds, half of them in the simulated clients. In the 4.6 s until the goal, that is 22 cores, and 2,500 sessions on 4 cores are the same load as 20,000 on 32. On 4 cores, 20,000 clients poll four times a second until they have a witness's answer, which alone exceeds the machine, and no handshake ends within its timeout.

That estimate was wrong. On an idle machine with 32 cores, `failover.yaml` kept all 20,000 sessions, but the median continued 14.0 and 13.9 s after the verdict, and the p99.9 after 16.4 and 15.7 s. In a third run, whose virtual CPUs waited 1,493 s for physical ones, 5,791 continued. On 16 cores 3,489 did, and the others were reset up to 45.6 s after the kill. The simulator gives its clients half of the cores. A profile on 20 cores showed the four client processes at their limit, mostly opening sockets for polls and queries, while 45% of the machine was idle, and each successor used a third of a core or less.

**A question for several machines:** do the gateways and agents take 20,000 sessions within 2 s if the clients have CPUs of their own, as real ones do? One machine cannot answer that, because its clients saturate first.

They do, in two runs of three. On 44 machines (16 with 4 cores for the four gateway nodes, 8 for the hosts, 16 with 8 cores for the clients, of which the workers get half), all 20,000 continued in each run, byte-exact. The medians were 476, 400 and 654 ms, the p99 1,249, 974 and 2,345, the p99.9 1,728, 1,215 and 2,627, and the maxima 4.0, 1.6 and 5.6 s. The clients' own lag reached 1.7, 2.0 and 2.6 s, so they probably still make the tail; no profile confirms that. Four times the clients' cores cut the median by a factor of 30, which shows that the single machine was in an overload that feeds itself.

With real ssh, scp and pgbench, the longest stall of two kills was 3.15 s, of which the verdict takes 3.1 s. A Linux guest with BBR was back at its previous rate in the first or second second after the verdict, for downloads of 0.3 to 400 MB/s and with 1% loss. The snapshot describes the crash as a pause, so the existing repair of its timers applies.

## The grant that was not one

Under that overload, a client that completed its failover at the 30 s limit could get `connection_reset`. The order was found by reading, and a unit test of the agent's table repeats it; the load run was not repeated.

1. A successor with a tombstone reads the agent's record at term 2, and waits for its slow client's bytes.
2. The record expires. The tombstone gets term 3, resets the guest, and is removed.
3. The successor, which now knows of no claim of its own, commits term 3.

The agent took that for a repeated commit, since holder, session and term were those of its fence. A repetition now also needs the replay record, which only a failover's grant keeps.

## Cost without failover

A session without failover has no ticket, no replay record and no extra message. Each of its packets costs the agent and the gateway a few more comparisons. `BenchmarkPacketAndReply` allocates nothing, as before. Eight alternating runs on the loaded machine took 12 to 30 µs without this change and 15 to 28 µs with it, so they cannot show a difference of a few percent.

## Revocation

A failover needs a feed that a quorum has confirmed within 3 s, like a fallback ticket. Otherwise a client with a deleted token could choose a gateway that has not heard of the deletion. The price is that a crash during an outage of the control plane ends its sessions after 30 s.

The review also asked for a list of deleted session IDs. The holder's RST removes the agent's record instead, which needs no list and no lifetime for the ticket. It misses a deletion during a pause if the holder dies before the resume.

Gateways and the store first forgot a revocation once it was a minute old and every live gateway had it. Three runs with unmodified clients then continued a deleted token's session:

| Run | Why | Rule |
| --- | --- | --- |
| The holder is cut off from the control plane for 66 s after the deletion, and is then killed. | Its verdict completed the delivery, so the successor forgot the revocation at once. | The minute starts at the delivery. |
| The same, and the successor starts after the verdict. | So did the store. | The same |
| The holder is killed, the token deleted, and the VM paused for 72 s while the client is stopped. | The agent counts its 30 s only while the VM runs. | The successor refuses from 45 s after the verdict on. |

The agent could count from the verdict instead, but a host that is cut off learns of it late. A ticket with a lifetime would need a frame to every idle client twice a minute. A gateway that has started after the verdict has only the issuer's wall clock for its age, so that refusal is not final.

## Not done

- The holder could give a new agent the bytes that it has, after a restart or a QEMU migration. Until then, a client that does not read is unprotected after either.
- A successor is chosen without regard to zones or load. A full one refuses, and the client then searches.
