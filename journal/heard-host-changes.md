# A gateway with 12,000 hosts

## Problem

Any change of the heard hosts made a gateway examine all hosts and send all names to every control node: 37 Mbit/s from 4 gateways at 7 reboots a second. A gateway's restart took 12 s.

## Reports

| Option | Verdict |
| --- | --- |
| List the unheard hosts | Small while all is well, and largest after a zone's loss. A broker would take a host that the gateway does not know yet for covered. |
| A bitmap over the directory's hosts | 1.5 KB, but both ends must agree on an order through registrations and rollbacks. |
| The names that changed since the version that the control node confirmed | Chosen |

A change states the host's present state, so it applies to any version from its base on, and a lost response needs no full list. A control node of 19bcf43 ignores the changes, answers with its old version, and gets all names 20 ms later. So there is no capability flag. Both ends still copy their set for each change, since readers hold it without a lock.

One run of `host_churn` with 12,000 hosts and two gateways, on 5 cores. The earlier figures are those of 19bcf43 with four gateways on 7 cores, so only the first row compares well.

| | Before | After |
| --- | --- | --- |
| Bytes to a control node for each reboot, periodic reports included | 165,000 | 514 |
| Idle gateway, cores | 0.23 | 0.30 |
| Restart until ready; until it hears all hosts | 11.9 s; not recorded | 10.1 s; 22.6 s |

## Not solved

**Idle cost.** A profile of the idle gateway has 40% in system calls and 10% in message authentication, for 13,500 exchanges a second. Only fewer heartbeats would change the order of that. But the hosts' silence is the evidence for a verdict, so hosts without sessions would need another role in the quorums.

**Restart.** For each host a gateway verifies a certificate and a registration and derives a key, together about 0.4 ms here. That is 5 s of CPU time, or 2.5 s on its two cores. The feed's goroutine and the Hellos' now share that work. In the measured restart the gateway used only 0.6 cores, since the 12,000 agents verified its registration and wrote their state files on the same five cores. Verifying a snapshot's registrations in parallel, or trusting the control node's verification, was not tried.

## A path's initial window

Not built. The loops share 4 MiB toward a host, but each starts with at least 64 KiB, so 1,024 loops can send 64 MiB at once. The floor exists because the share divides by all loops of the fleet, while few of them have sessions on one host. The host knows that number: the distinct data endpoints from which it has had packets in the last second, and at a resume those of the VM's connections. It could state a share of its socket buffer in each receipt and in the resume's announcement. A path would start with one segment's worth of the fleet's share, and take the stated one after a round trip, or at once after a resume. The floor could then be a few segments.
