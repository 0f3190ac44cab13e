# One thread for lightly loaded loops

## Problem

With one gateway's share of `storm.yaml` (18,750 sessions, 75 hosts, 17,500 messages a second), three loops were each a third
busy, and made 13,000 to 16,000 iterations a second. Their context switches were 10% of the gateway's profile.
`--loops 1` is cheaper, but leaves no room for a burst. Filling one loop first does not work either: a session cannot change
its loop when it becomes busy, and sessions are idle when they open.

## Options

So the loops stay, and only their threads change. The variants were switched inside one running cluster on 8 CPUs, in random
order, for 14 rounds of 0.3 s. Figures are the median ratio of CPU time to the same round's first variant, with quartiles.

| Variant | Gateway | Hosts | Clients | Iterations a second |
| --- | --- | --- | --- | --- |
| A thread for each loop | 1.01 cores | 1.35 cores | 0.92 cores | 15,100 |
| Shared thread; return after 20 ms | 0.82 (0.78-0.89) | 0.91 | 0.92 | 13,500 |
| Shared thread; return after 1 ms | 0.80 (0.78-0.84) | 0.92 | 0.93 | 13,300 |
| Also rounds of 500 µs; return after 20 ms | 0.78 (0.73-0.85) | 0.93 | 0.92 | 5,300 |
| **Also rounds of 500 µs; return after 5 ms** | 0.76 (0.70-0.80) | 0.91 | 0.92 | 4,900 |
| Also rounds of 500 µs; return after 1 ms | 0.73 (0.71-0.77) | 0.93 | 0.92 | 4,900 |
| Rounds of 500 µs, and no loop ever leaves | 0.73 (0.71-0.79) | 0.91 | 0.92 | 4,800 |

- **The shared thread alone** gave 0.75, 0.84 and 0.81 in three series. The hosts and clients gain 8% too, so part of it
  belongs to a machine on which all share the CPUs.
- **The rounds alone** gave a further 0.91 to 0.95 here, and 0.97 in a series in which the thread was nearly saturated. Rounds of
  1 ms gave 0.92 there. In `session_mix` (22 rounds) they gave 0.91 at the gateway, 0.88 at the hosts and 0.92 at the clients.
  The gateway's quartiles overlap in each series, so its gain rests on their agreement.
- The first rule returned a loop below a load of 30%. It gained nothing (0.96 to 1.01): each loop took 43% of a core while it
  had its own thread, and so never came back. With 60%, about 6 loops a second leave.
- `announceWork` is reasoned, not measured. Without it, a hot VM's resume in one loop delays its resume in the others.
- Counting events instead of distinct connections was rejected by reasoning: eight closed-loop sessions would enable the
  rounds, and then make only 1,000 round trips a second each.

## Cost

The rounds raise a message's median latency from 0.2 to 0.6 ms. Whole runs of the share, alternating, with clients that many sessions share:

| | fc94469 | Now |
| --- | --- | --- |
| Gateway after the ramp-up, cores | 1.19, 1.07, 1.02 | 0.81, 0.69, 0.80 |
| Stall p99, ms | 264, 3.4, 2.5 | 15.8, 3.0, 4.1 |
| Stall maximum, ms | 571, 4.3, 4.3 | 47, 4.7, 5.9 |
| Latency p99 without a migration, ms | 463, 1.1, 0.9 | 15, 1.5, 2.3 |

Other programs disturbed the first pair. **In one pair at full size, the stall's p99 was worse:** 4.5 and 8.6 ms against 3.0 and
5.2, with a maximum of 86 against 73 ms. That build also had a client for each user, and sent [heartbeats in bursts](message-cost.md#attempts),
so the causes are not separated. The next trial is the same pair with `roundInterval` at 0.

One run of the load scenarios met their goals: `hot_vm_10000` 368 ms, `delayed_ack` 31.9 ms, `small_segments` 17 ms and
`many_downloads` 495 ms. On two saturated CPUs, before `announceWork`, the rate was 1.16 times HAProxy's, against 1.53 without
the shared thread and 1.26 for fc94469, in one run each; the absolute rates were 58,000, 56,000 and 39,000. Eight CPUs were not measured.

## The rounds are removed

That trial ran at full size on a quiet machine, once each, with a client for each user:

| | Rounds of 500 µs (cd25975) | No wait |
| --- | --- | --- |
| Gateway µs per message | 73.3 | 72.3 |
| Stall p99 at 200 and 2,000 migrations a minute, ms | 3.7, 7.4 | 2.8, 8.6 |
| Latency p99 without a migration at those rates, ms | 2.9, 2.8 | 2.0, 3.0 |

The wait showed no gain there, had none that a single series resolved, and costs each message 0.4 ms. It does not explain the worse p99 at 2,000 a minute. The shared thread and the separate users remain as possible causes.

## The trade-off

At full size, the shared thread was 88% busy, and messages queued behind each other. Variants switched inside one gateway with 8 loops, on 6 overloaded CPUs:

| Variant | CPU time | Mean delay of the loops' probes, ms |
| --- | --- | --- |
| No loop ever leaves | 0.80 | Not measured; most of the time was in rounds above 2 ms |
| A loop returns as soon as it has no input (3926907) | 0.93, 0.96, 0.95 | 1.8 |
| A loop leaves at a shared load of 95%, and returns after 5 ms | 1 | 1.6 |
| Two shared threads, with the early return; without | 1.00; 1.05 | 1.3; 1.0 |
| A thread for each loop | 1.14; with 3 loops 1.12 | 0.7 |

No variant is better in both. In the undisturbed whole runs of the share with 3 loops, a thread for each loop had a median latency of 0.21 ms and a p99 of 1.4 to 1.6. Sharing had 0.28 to 0.31 and 2.2 to 2.9, for 68 to 72 µs a message against 77. With the early return, one full-size run on a slow machine broke the workload's limit of 5 ms.

The stall matters more than the cost. So loops now **share a thread only below 60% load**, and one returns only if all would fit into 50%. A gateway at the load of `storm.yaml` therefore gains little or nothing from the sharing. A lightly loaded one still does.

Also tried:

- A permanent goroutine for each loop, which keeps its grown stack (82b0064, where one test still expects the late return): 1.003.
- Leaving after a wait of 2 ms instead of 1: 0.97, with a longer delay.
- All loops leave as soon as one has its share of a burst of 64. For resumes of VMs with 80 sessions, the median stall **rose** from 1.46, 1.70 and 1.49 ms to 2.01, 2.00 and 1.75. Waking seven threads takes longer than that work.

## What makes the stall's p99

Of the 687 samples above 5 ms in one full-size run, 264 were in one instant. The workload sends every deferred probe that is still due at the end of its last phase, about 450 of them. Another 233 were at a resume, and 183 were later frames. Only 7 fell into the verification's closes, which we had suspected.

`storm-published.yaml` once had a p99 of 17.6 ms. In that run the hosts' cost was a quarter higher and their resume delay four times as long, although publishing changes nothing in them. That suggests a slow machine, and is not proof. Its nodes also have two processes each, which spend 17% of their time on waiting.
