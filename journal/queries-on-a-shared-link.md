# Queries on a shared link

## Problem

In a run of `gentrix.yaml` on 90 machines, the hypervisor took up to 3.9 of one client machine's 6 cores for about 15 s. That machine never recovered. For the remaining six minutes its 12,500 separate clients filled its link, and two more machines followed at the gateway faults. 186 sessions were lost, because their gateway moved them and then crashed while their searches had no answer.

A silent session polled its gateway four times a second over UDP and over TCP, asked up to nine witnesses a second and each silent one over TCP, and [searched all gateways](redirects.md#a-search-for-each-client-of-a-crashed-gateway) every 2 s. That is over 30 times its ordinary traffic. An office behind one uplink is the real case.

## Method

With 300,000 sessions running, a client machine lost all of its outbound packets for 10 s. Each of several machines ran another variant in the same run, all with the shorter search. Recovery is the time from the loss's end until the machine's rates of new TCP connections and datagrams were back near their usual values, in samples 3 s apart. The observation ended after about 55 s. A machine's link carries about 45,000 packets a second, of which it needs 14,000.

| Variant | Machines that recovered | Time |
| --- | --- | --- |
| Unchanged | 0 of 3; nor one more after 3.5 s of added delay | |
| No polls and no searches, as in 19bcf43 | 1 of 1 | 35 s |
| A poll waits for the previous one's datagram | 1 of 2 | 22 s |
| That, and TCP polls at half of the silence's age | 0 of 2 | |
| That, and the witnesses' rounds and the searches back off too | 0 of 2 | |
| The wait, and a budget for TCP queries once UDP has worked | 2 of 2 | 8 and 7 s |
| The same budget always | 2 of 2; one saturated again 50 s later | 6 and 9 s |
| That, and at most two witnesses in a round | 2 of 2 | 22 and 5 s |
| That, and every backoff | 1 of 1 | 6 s |

The first guess was that backoff by age would suffice. It did not, because each session that hears one packet starts a new silence. The cost is in TCP: a saturated machine opened 9,000 connections a second, each of about six packets, and retransmitted 20,000 segments. The first trigger, a partition, misled too: all seven variants recovered from it within 10 to 20 s, and that run had no unchanged machine.

## Decision

TCP queries exist for networks that block UDP. Once a subscription or a query has had a datagram's answer, each watch gets two TCP polls and four TCP queries to witnesses, and then one of each in 8 s. The polls over UDP stay 250 ms apart, so a session still continues within 0.5 s of the network's return. The budget is lifted at a change of the route, and when only TCP is answered. The queries of a whole search and the poll that shows a killed process are exempt.

The price: if a network begins to block UDP during an outage, and the machine's route stays the same, the session continues up to 8 s late. A client whose sessions were never idle has no subscription, and so has no budget until its first answer.

## Review

Each case starts with a client whose datagrams had passed and are now dropped. The times are of the client's tests, on a simulated clock.

| Case | Before | Cause | Change |
| --- | --- | --- | --- |
| The gateway and all other gateways are lost, and a broker has the verdict | No reset in 63 s | Each round's witnesses took every token before the broker's call. | The brokers have their own token. |
| The gateway's process is killed | Reset after 4.05 s | The search spent the four tokens, and its answers did not lift the limit. | They do. |
| UDP has been blocked for 16 s, and an outage follows | Continued after 5 s | Only a new route cleared the assumption that datagrams pass. | A subscription's unanswered retry clears it too. The first query does not, since it follows each congestion at once. |
| UDP stops during a watch | The limit stayed for good | One datagram's answer outweighed all later ones over TCP. | It counts for 4 s. |

A new route also cancels the running attempt, and the poll that should follow at once was skipped while that attempt was still ending.

An exemption for the first 2.5 s of each watch would have kept every earlier bound. It was rejected by arithmetic: about 35 connections of six packets for each of 12,500 clients take 85 s of the link's spare capacity. So one case remains: UDP was blocked less than about 12 s before a crash, or the client has not been idle since, no broker answers, and the first four witnesses are lost too. Each further witness then takes 8 s.

The broker's token adds a call only after 0.75 s without any answer. Its cost on a saturated link has not been measured.
