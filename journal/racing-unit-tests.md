# Unit tests that failed by chance

This continues [racing-tests.md](racing-tests.md) for the packages outside `test/`. One cause was a defect of the simulator, and one weakness of the product is open.

## A crossing that did not happen

`TestDataAfterASecondResumeKeepsTheSmallWindow` failed in CI with a stall of 2.66 s. Random sleeps of 2 to 300 ms in its driver gave 2.58 to 3.16 s in 4 of 200 runs. The two packet logs that I read had one cause:

1. A sleep before the pause raised the guest's retransmission timeout from about 220 to 300 ms.
2. Its last retransmission then came about 100 ms before the resume, instead of 1.5 s.
3. The test sends ICMP errors to make the guest retransmit. Linux does that at once only if a whole timeout has passed since its last retransmission, so it sent nothing.
4. The test took the next packet, a bare ACK, for the retransmission. The gateway rightly chose no small window, and the guest had the known fault of an idle BBR guest.

The CI log has no packets, so only the stall ties that failure to this cause. A failed test now prints its last 250 packets.

My first guess was the sleeps of 20 ms that waited for the guest's writes. They caused no failure that I read. My first fix only waited for the retransmission inside the path. That delayed the gateway's ACK by 530 ms, which the gateway deliberately treats as another case, and 1 of 500 runs of the neighboring test stalled for 8.8 s. The pause now also lasts until the last retransmission is a second old.

| The driver before | Now |
| --- | --- |
| A goroutine made the guest's writes, and a sleep waited for them. | The driver writes. |
| A goroutine read the TUN device, so an empty queue proved nothing. | The driver reads it. |
| `runFor(3 ms)` could end without an iteration after a wait for a CPU. | It also waits until no packet is pending. |
| Timers expired while their answers were unread. | They wait, as in the event loop. |
| The clock stood still between two calls, while the guest's ran. | It follows real time. |

With the same sleeps, limited to a third of the time, 300 runs of each crossing test and 33 of all tests with a driver then passed. Without that limit, the sleeps alone can add up to the 2 s of the assertion. So did a draft whose reader blocked in `poll`, in 10 of 1,000 runs on two shared cores. I read one of those logs, which showed slow but steady progress.

The tests detect at least what they did. Each number is the count of failed tests and subtests in one run, and the new tests' failures include all of the old ones'.

| Removed from the product | Before | Now |
| --- | --- | --- |
| The small window while the ACK is held | 1 | 1 |
| The wait of data for the first repeat of the release | 1 | 1 |
| `hasVoidReports` | 5 | 5 |
| The SACK's wait for the minimum round trip | 2 | 2 |
| The detection of loss | 20 | 20 |
| The whole repair | 33 | 42 |

## Open: a gateway that stalls during a repair

With the whole process stopped for 30 to 300 ms at a time, about a third of the time and on busy cores, `TestLinuxGuestIsNotPacedByAPause` failed in 4 of 25 runs of the package. The random sleeps had not shown this. I read three of the four logs. In each, the staging had worked, and the gateway was silent for 300 to 380 ms in the middle of its repair. The tests are unchanged.

| Case | Stall | Packets |
| --- | --- | --- |
| Short second pause without timestamps | **50.8 s** | The SACK caused its retransmission of one byte, and the second pause began. The guest repeated that byte three times in 0.8 s, and got the small window. It sent its 32 bytes twice, and then two segments every 2.8 s, although each had its ACK at once. I did not find why its rate stayed low. |
| Lost flight with a copy | 2.66 s, and 2.17 s in the unread log | The second segment of 32 bytes waited 150 ms for its ACK, which is a low rate sample. The guest then paced for 0.8 s or more. |
| Second pause after a lost segment | 2.21 s | Each step of the SACK repair came 90 to 330 ms late, and the guest then paced for 1.5 s. |

## The package was its own load

On seven cores with busy loops and other packages' tests, `internal/gateway/tcp` failed in 4 of 7 runs, each time in another test with a Linux guest. In the three packet logs that reach back far enough, the driver had not run for 1.0 to 2.9 s while the guest's timers ran. The guest then retransmitted between two steps of the staging, or took the wait for a round trip, which gave `TestFirewallThatHasMissedADataPacketIsResynchronized` a timeout of 4.5 s. The fourth log begins after the cause.

A wait of a second is not the kernel's scheduler with a few busy loops. The package began 112 bulk transfers of 2 MB at once and kept their bytes, beside gVisor's downloads. A profile had a third of its CPU time in the race detector's `MemoryAccessRangeT`, and the process spent as long in the kernel as outside it, which suggests page faults for shadow memory. I measured the longest unplanned wait of each of the 112 drivers after its bulk transfer, in one run of each step, on seven cores beside other packages' tests:

| Step | Median | Longest | System CPU time |
| --- | --- | --- | --- |
| Before | 229 ms | 676 ms | 38 s |
| The guests share one buffer, and the driver keeps none of their bytes | 248 ms | 1,309 ms | 13 s |
| At most two bulk transfers at once | 43 ms | 104 ms | 16 s |
| The three tests that saturate a CPU precede the parallel ones | 19 ms | 42 ms | 13 s |

So the memory cost time, but the concurrency caused the waits. No limit or assertion changed, and the package takes about 3 s longer.

The firewall's test needs two of the guest's timeouts, so it now repeats its first transfer until the guest's timeout is at most 300 ms. With a sleep of 0.9 s in that transfer, the timeout was 1.68 s before this change and 264 ms with it. The old test passed with that sleep too, so only the packet log shows the cause of its failure.

## The client's tests on a simulated clock

`TestCrashAfterANewTransferStartsASearch` failed in both of its first two disturbed runs, probably because the search after a crash has 500 ms. Many other tests of the client assumed that a TLS handshake ends within the hedge delay of 300 ms. They now run in `testing/synctest` bubbles, over connections in memory. The package takes 3 s instead of 49, and covers the same 81.1% of statements.

Such a connection never blocks a write. A goroutine that waits for a mutex stops the bubble's clock, and `crypto/tls` holds one while it writes.

Three tests of the agent's copies in `host/datapath` moved too. They first failed in a bubble, where the uptime is 0, which means "never" to the connection table.

## A deletion before the count

`runner.TestRunDrivesMigrationsAndFaults` failed in 1 of 12 runs with 47 of 50 sessions open, 2 s after the ramp-up. Its workload deleted a VM at 1 s, which has 3 sessions in about half of the runs. They had to reconnect to the replacement within a second, with a backoff. A sleep of 0.7 s in the replacement failed none of 4 runs, and one of 0.9 s failed 2 of 5 with the same message. The second deletion was within 10 ms of the count. Both now follow it, and 5 of 5 runs passed with that sleep. The first failure left no records, so only the message ties it to this cause.

The test still needs about a core. With five clusters on four cores, as few as 14 sessions were open, and their dials had waited for a CPU for seconds. One run beside `test/machines` and eight other packages had 44, and left no records either.

## A deletion before the arrival

`test/machines` uses the same workload, and failed once on those overloaded cores with "VM is not on this host". I suspected my new times, but the old ones had the same race. The schedule deletes the VM whose migration has ended last, and with several machines it is computed in advance. The old deletion came 102 ms after its VM's planned arrival. A migration was repeated if its VM was late, but a deletion was not. It now waits for its VM. With every pause 400 ms late, one run failed before this change, and one passed after it.

## The disturbances

Beyond the cases above, they failed `traffic.TestCorrectPathPasses` once, with stops of up to 0.9 s. Its four pauses take 0.4 s of a phase of 2 s, and it is unchanged.

| Disturbance | What it shows |
| --- | --- |
| `SIGSTOP` for 30 to 300 ms, after a mean of 0.1 to 1.5 s | Upper bounds in real time |
| A build overlay of the Go runtime that sleeps for 0.5 to 64 ms at random goroutine switches, mutex operations, channel sends and socket calls, mostly at rarely used call sites | Assertions that follow an asynchronous effect |
| Receive packet steering on `lo` | Tests that expect loopback to be synchronous |

The overlay stops the only processor of `TestConcurrentDialsLeaveTheRunQueueShort`, whose handshakes then time out. That test passed 8 of 8 runs with a quarter of a core, and is unchanged.

## What stays on real time

| Tests | Reason |
| --- | --- |
| `gateway/tcp` with a Linux guest, `host`, `host/datapath`, `gateway/loop`, `gateway/clientleg`, `cli/relay`, `net/rawsocket`, `protocol/tunnel` | They test sockets, devices or timers of the kernel. |
| `gateway/tcp` with a gVisor peer | They share the driver and the test body with the Linux guest. |
| `client/conn_test.go` | It tests full socket buffers, resets and deadlines. |
| `TestConcurrentDialsLeaveTheRunQueueShort` | It measures Go's scheduler. |
| `control`, `control/store`, `control/mirror`, `control/audit` | Embedded etcd has sockets and a disk. |
| `sim`, `bench` | They start processes, or use the machine's monotonic clock, which those processes share. |
