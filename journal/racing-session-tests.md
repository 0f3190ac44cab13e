# Intermittent failures of the session tests

The end-to-end tests of sessions (`published`, `failures`, `mobility`, `drain`, `failover`, `inplace` and their neighbors) ran repeatedly on seven cores, with the race detector. Two failures were defects of the product. Most others came from a lack of CPU time.

## Method

A virtual CPU that is descheduled stops whatever runs on it. A small program imitated that: every 100 to 300 ms it selected a running thread among the test's descendants, and held that process with `PTRACE_INTERRUPT` for 100 to 600 ms. Unlike `SIGSTOP` and `SIGCONT`, that does not wake a node that a test has frozen. Near the end of a package few processes run, and they get all the stalls, so a failure then needs a look at their times.

## Defects of the product

| Test | Cause | Evidence | Change |
| --- | --- | --- | --- |
| `published.TestEveryFault`: `leaked_sessions is 1` | The client gives its End frame a write deadline of 200 ms, for a full socket. Go makes no attempt after a deadline, so a client that had no CPU for that long closed without End. The gateway kept the finished session for its reattach timeout. | The run had one session at a gateway, none at a guest, and a generator lag of up to 722 ms. A sleep of 250 ms before one End frame in 200 gave seven such leaks in each of two runs, and none in two runs with the change. | In `rawsocket`, a write deadline ends only a wait. |
| `drain.TestDrainWaitShowsProgress`: the command ended with `canceled` | Package `connect` takes `ECONNRESET` and `EPIPE` for the caller's cancellation. A control node that is killed with an unread request sends a RST, and the wait continues only after `unavailable`. | The message named the RST. A unit test shows it before the header and within the body. | The last broker's failure is `unavailable`, and a listing's body belongs to the attempt. |

The first run left no records, so its leak is attributed by its signature alone. Six repeats had none. The runner now prints the sessions that remain. My first guess was a published session that waited for a lost VM, but no attempt had ended with a reset.

## Load that the tests caused themselves

| Source | Evidence | Change |
| --- | --- | --- |
| Each session of `duplex` polled its guest's socket every 5 ms | The two tests with 2,000 sessions took 137 and 155 s, and the package 920 s of CPU time. Three resets took 5.1 to 5.9 s in that run, one in `TestGatewayLossResetsBothEnds`. | One epoll instance. The package takes about 620 s, and one of those tests 22 s alone. |
| `TestClockSkew` compiles nearly every package again, on all cores | One reset took 5.14 s while another build ran. CI runs this package beside `failures`. | The build has the lowest priority. |

`copyDirectory` in `failures` also copied a running agent's temporary files, which can vanish. It now skips them.

## Margins that remain

These limits are promises or a workload's goals, and are unchanged.

| Check | Limit | Usual | What takes the rest |
| --- | --- | --- | --- |
| `pause_delay_max_ms` of the workloads | 250 ms | 2 to 90 ms | One stall of a host at one of about 200 pauses |
| The clients' reset in `every-fault.yaml` | 5 s | 3.8 to 4.0 s | 750 clients of one process search and reconnect at once |
| `stall_max_ms` and `reattach_gap_max_ms` of `mobility.yaml` | 2 s, 5 s | 0.5 to 1.7 s, 3.3 to 4.3 s | The generator's lag |
| A client's reset in `failures` | 5 s | 3.2 to 3.7 s, and 4.2 s on a losing side | The time includes the start of the command that injects the fault |
| The frozen gateway of `TestTakeover` | 5 s | 3.3 to 3.5 s, or 3.9 to 4.2 s | A second round of tickles, in 12 of 18 runs |
| The last echo of `TestSaturatedLinkCarriesAllMessages` | 2 s | 0.3 to 1.3 s, and up to 1.7 s with stalls | The queue of the link |

The lost gateway of `TestTakeover` needed a second round in none of 18 runs, and it has only one live backup. So the second backup's first tickle probably arrives before the first backup has announced the address. The client's reply is then lost, and `tcp_invalid_ratelimit` suppresses the next one. Delaying the second backup's first round might save 600 ms. That was not built.

The workloads failed several times while their cores were saturated, with a generator lag of 0.1 s to several seconds at the 99th percentile. None of the failures at such times lost a session or a byte.
