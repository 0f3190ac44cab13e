# Tests of the control plane, the commands and real clients that failed by chance

The packages ran in loops on seven cores, with the race detector. About half of the runs stopped each process at random, for 100 to 300 ms at a time and up to a fifth of the time. The plain runs found the most frequent failure, because the stops slowed the test past the race. Both kinds are needed.

| Test | Cause | Evidence | Change |
| --- | --- | --- | --- |
| `policy.TestSessionLimitCoversTheFleet` | It killed the deciding control node 0.1 s after a transfer. The next one may miss the sessions of the last 0.2 s, as documented. | 3 of 30 plain runs admitted one session too many. | It waits for 1.5 s before the kill. None of 45 failed. |
| `machines.TestWorkloadRunsOnSeveralMachines` | A defect of the simulator. The destination starts a VM's return 100 ms after its arrival, and a source that had not yet read the answer to its commit refused it. | One run with stops. `TestReturnPrecedesTheAnswerToTheCommit` delays that answer, and fails without the change. | A hypervisor finishes a departure before it takes the same VM. |
| The same test | `ovgate-sim run` keeps its nodes in the caller's session, so eight machines had the scheduler weight of one node of another test. | Four runs on busy cores, in which a migration or a host's start came seconds late. | Each machine has its own session. Side by side beside 21 busy loops, the old test failed 2 of 2 runs and the new one none. |
| `controlplane.TestRetiredCAExcludesOnlyTheNodesWithoutANewCertificate`, and three others with its helper | It copied the credentials while a gateway renamed a temporary file there. | One run with stops. | The copy skips hidden files. |
| `realclients.TestStallEndsWithLateFeedRecord` | Its lower bound on a gap left 50 ms for reading the last reply from before the pause. | 4 of 4 failed with that read 300 ms late. | It allows that one reply, and no second one before the record. None of 4 failed, and a record that came 0.5 s early was noticed. |
| `scenarios.TestGuestsFloodLeavesAnotherTenantsSessionsUnharmed` | On busy cores, the agent sent more slowly than the throttled gateway read, so nothing overflowed. | One plain run, and 2 of 2 beside four busy loops on two cores. | After 5 s without a limit, the gateway stops for 300 ms at a time, until the echoes begin. None of 5 failed beside those loops. |
| `scenarios.TestSessionsOpenedInAPauseGetPastASmallBacklog`, `TestHandshakesPassAFullAcceptQueueAndAFirewallOnAFaultyNetwork` | Their guests accept in the test's process, beside its bulk transfers. | On saturated cores, one run completed about ten sessions a second. Alone and with stops, none of 20 and 10 runs failed. | They run before the parallel tests. |
| `ownership.TestPublishedPortOpensAtGatewaysThatMissedAMove` | The public ports close 3 s after the loss of the control plane, and four commands come in between. | They took 2.9 s once, on saturated cores. | It runs before the parallel tests. None of 30 failed. |

Four changes come from reading alone:

- Two removal tests slept for 1 s and 3 s while nodes saved a file. They now wait for its content.
- A monitoring test compared two descriptions of a VM while the directory could still learn of its resume.
- The policy tests' wait for the feeds skipped a gateway that was not yet listed as ready.
- The tests' own builds have the lowest priority, and `nfpm` is installed once instead of by each parallel build.

## Wrong guesses

- `TestVanishedPublishedClientsEndAtTheClientTimeout` starts its clock after the client's last packet. With 300 ms inserted there, the reset still came 0.9 s after the lower bound.
- Delaying *every* reply in `TestStallEndsWithLateFeedRecord` forced nothing, since both ends of the gap moved.
- `test/deterministic` gave the same counts in four processes, so no map order reaches them.

## Failures that the stops cause themselves

- The simulator takes a stopped process for a frozen one, and answers "no running host is available". Build it with a longer check.
- `nsenter` stops itself when its child stops, and needs its own SIGCONT.
- `sshd` closes a connection whose sandboxed child is stopped during the login. On loopback without ovgate, 8 of 8 logins failed with such stops, and none of 8 without.

## Thin margins that remain

| Test | Usual | Limit |
| --- | --- | --- |
| `controlplane.TestCoverageRequiresFeedWithoutGap` | 20.4 s, set by timers | 23 s |
| `scenarios.TestPausedVMBlocksAnUpload` | 35 to 43 MiB of growth | 64 MiB |
| `machines.TestWorkloadRunsOnSeveralMachines` | | Its schedule is fixed in advance, so a host that restarts seconds late fails it. |

With `sched_autogroup`, all test processes of one `go test` share one scheduler weight, and each simulated node has its own. So saturated cores starve the test before they starve the product.
