# Four tests that failed by chance

None of the four was a defect of the product. Each cause was confirmed before its test changed.

| Test | Cause | Evidence | Change |
| --- | --- | --- | --- |
| `TestLateGuestGetsTheBytesBeforeAPublishedClientsReset` | `accept` can return before the gateway's confirmation probe arrives. The test's filter then dropped that too, and after 2 s the gateway repeated the handshake, so the bytes went to a second connection. | 2 of 64 runs failed, and 2 of 2 with a filter for the probe alone. | The guest first sends a byte. None of 200 failed, nor 2 with that filter. |
| `TestGuestsLossReachesAClientThatDoesNotRead` | 140,000 bytes exceed the two initial windows of 64 KiB. They were acknowledged only if the gateway's window grew or `connect` returned credit, and a write that blocks in the pipe returns none. | 4 of 203 runs failed. In the two that printed it, about 127,300 bytes were acknowledged. | A pipe of one page and 110,000 bytes, of which the gateway always holds 44,464. None of 200 failed. |
| `TestFrozenSessionStandsStillUntilItsTimeout` | The loop's tests took an empty socket for the end of the output. A kernel may deliver on loopback after the send has returned. | None of 8,000 plain runs failed. With receive packet steering on `lo`, the test failed at once, with the reported symptom. | The tests read up to a marker datagram. None of 200 failed with steering. |
| `TestRequestReachesAListenerThatDefersItsAccept` | Its limit of 500 ms included the time without a CPU. | 1 of 60 runs failed in a process that was stopped for 600 ms at a time. | It counts only waits for timers, up to 450 ms. None of 60 failed. |

Stopping `connect` during the download did not force the second failure, although the missing credit was the first guess. The gateway's window then doubled, so both conditions must hold.

Steering is a quick way to find tests that expect loopback to be synchronous. In a new network and mount namespace, mount `sysfs`, write `1` to `/sys/class/net/lo/queues/rx-0/rps_cpus`, and run the test on other CPUs.

## A repeated window update took the redirect

`TestFullSizeSegmentsFitTheUnderlay` needs the first packets after a pause to be full segments, since the old host's redirect then stops the gateway. In one run of 24 it forwarded a single bare ACK instead. My first guess was a delayed ACK, so I made the test wait for half a second without a packet. In one run of 24 that wait timed out after 30 s, with a packet every 500 ms. That is the repetition of a window update: the download before the pause had ended with a closed window, and the gateway repeats the update up to 240 times until the guest sends data. The test now lets the guest send one byte, and waits until the gateway is quiet. Its assertions are unchanged, and 72 of 72 runs passed.

## A clock that stands still between steps

`TestPacingDelayOfALinuxGuestIsReported` once saw a reported delay of 2.66 s within a stall of 2.57 s. Sixty other runs had the same delay and stalls of 2.73 to 2.75 s. I first guessed that the delay had begun before the resume, but sleeps at three points before it changed nothing. The driver's clock advances only inside `runUntil`, which that test calls about 130 times. A sleep of 2 ms between those calls gave stalls of 2.46 s. The test now measures the stall in real time, as the guest does.

## Ports that were reported while they closed

`TestManyPortsOpenWithoutGoroutines` drained its gateway, undrained it 32 ms later, waited until no service was listed as unserved, and was refused at the first port. I first blamed a report from before the drain, and let the test retry, which made it weaker. But an undrain waits for a new report. By reading, that report's bitmap was stale, because the gateway stored it only after it had closed all 1,100 ports. It now clears the bitmap first. The test has no retry, and waits for a closed port instead of any reset before its undrain.
