# The independent check fails on a machine short of CPU time

**Found by** a run of CI with about 48% CPU steal. **Open.** `Fleet` had one stall of 2.4 s. `RestartedAgents` had 267 stalls and 319 failed dials. The records were not kept.

## Stalls

`RestartedAgents` has the least margin. On seven cores, its longest stall was usually 0.7 to 1.6 s, and that of the other clusters at most 0.6 s. It reached 2.5 s while a compiler shared those cores.

Its recorder runs 1,000 clients under the race detector. On two cores with a busy loop each:

| Recorder, one run each | Sessions | Longest stall | Violations |
| --- | --- | --- | --- |
| With the race detector | 3,470 | 6.9 s | 224 stalls, 10 dials |
| Without it | 9,133 | 1.6 s | None |

The longest stall was inside the recorder. The guest had the request 1 ms after the client's `Write` began, and the FIN 1 ms after its `CloseWrite`. The client's goroutine took 6.8 s between these calls, although its lifetime had ended. No timer was over 0.7 s late, so the report's late timers understate [the wait in the run queue](../client-run-queue.md).

The stall in `Fleet` did not recur. It contains a moment at which the timers of both clusters' recorders were late, and its guest recorded no unacknowledged bytes. So it was not a wait for the guest's retransmission.

## The recorders' share of the CPUs

Linux's automatic groups divide CPU time among sessions first. Each node led a session, while all recorders, guests, other test packages and compilers shared one. Each recorder and guest now leads its own. We ran both forms of `RestartedAgents` side by side on five cores, with busy loops in the test's session:

| Busy loops | Shared session | Own sessions |
| --- | --- | --- |
| 4: longest stall | 1.99 s | 1.00 s |
| 10: longest stall | 1.78 s | 1.53 s |
| 10: the recorder's wait for a CPU, per second of running | 12.7 s | 6.6 s |

That is one run each. No single wait of a thread exceeded 0.18 s, so the shares alone do not explain a timer that was 2.5 s late. Four or more clusters on five cores still fail with stalls of 2.1 to 2.5 s.

## Dials

The control nodes stay frozen until a nested restart of an agent ends, so a slow machine prolongs that fault. Two freezes lasted 3.2 and 3.6 s, and both fell into the 10 s of the first listed dial. One of the two gateways was killed at the first, and the other restarted after the second. Reports expire after 3 s, so P4 requires a refusal at the end of such a freeze.

We repeated these four faults with fixed times. With idle CPUs, offers returned within 0.4 s of each thaw, and no dial failed. On two cores with busy loops and `GOMAXPROCS=32`, dials failed in two of three runs with the race detector, and in none of three without. Those ended with timeouts, and not with the original's `no_recent_report`. So it is only inferred that the original dials missed the 3 s between the freezes for lack of CPU time.

The rule for dials excuses killed control nodes, but not frozen ones. That is stricter than the promise, and unchanged.

## Wrong guess and lead

- A guest could block on the pipe to its recorder. Its writes took at most 78 ms in a run with stalls of 2.2 s.
- In one run with `GOMAXPROCS=32`, three guests stayed silent for up to 7.5 s after their recorded resume, until `vm migrate` returned. That time precedes the agent's `Resume` and the thaw, which take kernel locks that the whole machine shares. The blocked call was not identified.
