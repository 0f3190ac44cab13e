# Stalls inside the client's process

## Problem

`test/promises` recorded a stall of 3.3 s in one bulk session to a guest with a stateful firewall, 0.6 s after a resume, without a fault or a late timer. On two cores with the race detector, `TestRestartedAgentsKeepPromises` failed 2 of 3 runs.

## The wrong guess

We suspected the held ACK and connection tracking. 75 s with 200 clients, most of them bulk, firewalls in four of six guests and a migration of each VM every 1.5 s had no stall above 700 ms.

The saved histories then showed that the guest leg had no part in it:

- The guest records every socket with bytes that stay unacknowledged for 1.2 s. It had recorded none.
- A session to a guest without a firewall, through the other gateway, stalled from 0.2 s later until 3 ms after it.
- In those seconds, clients saw an EOF up to 2.7 s after the guest had closed, in three separate clusters. One of those VMs was paused meanwhile.

The clusters share only the recorder's process, in which about 500 sessions were dialing again after a gateway's loss. A runtime trace of the test on two cores showed goroutines that were runnable for up to 2.4 s. Go puts a goroutine with network input at the end of its global run queue, behind every dial's cryptography. A timer's goroutine runs next on its processor, which is why the recorder's timers were not late. No trace of the original stall exists, and the earlier ones of 2.1 and 2.4 s were not examined.

So the fault was the client library's: its dials could starve its own sessions. They also took their delay for the servers', hedged, and timed out.

## Options

Each row has one run with a trace and one without, on two cores with the race detector.

| Version | Waits in the run queue above 700 ms | Longest | Violations in the two runs |
| --- | --- | --- | --- |
| No limit | 7,623 | 2.4 s | 11 and 186 stalls |
| A slot for each processor, which a TLS handshake holds while it computes | 1,324 | 1.8 s | One stall and one failed dial; none |
| **One dial at a time passes through the run queue**, before the broker and before the gateway | 21 | 1.2 s | None; none |

Five later runs passed too. The price is slower dials in a saturated process: the test's clients, which dial again when a session ends, opened 4,900 to 8,200 sessions instead of 7,800 to 9,100.

The slots left ticket requests and TCP connects unlimited, and the hedge timers ran during the wait, so connects rose by half. A fixed limit on concurrent attempts was rejected by reasoning: it also limits a process that only waits for a distant or silent server.

## The hypervisor stand-in

Two further failures of that test were in `ovgate-sim`. It attached its VMs to a restarted agent one after another, and each call can wait 1 s for answers while the control plane is frozen. And it failed a migration whose `Offer` preceded that attachment. It now attaches them concurrently, and attaches a VM that `Offer` does not find.
