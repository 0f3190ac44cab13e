# Following a QEMU migration

## Problem

The agent's API assumes a hypervisor that calls `Pause`, carries a handoff and calls `Resume` before the guest runs. QEMU does none of that. It stops the guest and starts it elsewhere when it decides to, and each agent hears of it afterwards, late or never. The epoch rule still needs the host that runs the guest to end up with the highest location.

## Epochs

Only the last option was built. The others were rejected by counterexample, not by measurement.

| Option | Fault |
| --- | --- |
| The source sends its handoff to the destination at `STOP` | A missing `STOP`, or a source agent that is down, leaves a running guest unreachable |
| The offer names e+1, as in the API | A `stop` and `cont` after the offer take the source to e+2. The destination's e+1 then loses for good. |
| The source ignores `STOP` | Sound, but gateways do not learn of the pause, so they keep sending and back off through the blackout |
| The offer reserves an epoch 1,000 above the source's | Chosen. The source's pauses and returns stay below it, so they may be late, repeated or wrong. |

The cost is cosmetic: a QEMU VM's epochs are 1, 1001, 2001. After 499 stops under one offer the source no longer announces a pause.

The offer does not lapse when a migration fails, because the orchestrator may retry with the same destination, and a missing event would make the two agents disagree about it. One case needs an explicit command: the destination has run the guest and exited, and the source's copy continues. Only the orchestrator knows that the destination is gone, so `withdraw` raises the source above the reserved epoch.

Reading the code found one more hole. An agent that runs a VM and learns of a higher pause takes it for its own, from before a restart, and announces the next epoch. A source that had missed the stop would have taken the VM from a later owner that way. It now leaves the reserved epochs alone.

The exit of QEMU does not delete the VM. An agent that has lost its files cannot tell a destroyed VM from a migrated one, and a deletion is final.

## Evidence that a guest runs

The agent takes QMP events, a poll every 250 ms, and the first frame on QEMU's TAP device. The worry was that QEMU announces the MAC address as soon as the state is loaded, while a destination with `-S` may never be started. With QEMU 7.2, no frame appeared in the second after such a migration completed, and the test keeps checking that.

We expected the frame to be the fallback. In the four migrations whose logs we compared with QEMU's `RESUME` timestamp, two of them with intact QMP, the frame was first each time, and the location was announced within 2 ms.

A file in the data directory names a process by PID, start time and boot ID. TAP names and socket paths are reused for other VMs, so an old file would otherwise deliver one VM's packets to another.

## Sharing the TAP device

| Option | Result |
| --- | --- |
| The agent owns the guest's device and relays everything | Not built: VM-to-VM traffic would end with the agent |
| The agent is a port of the bridge | Not built: guests need a new route, and a neighbor can send to the port with the VM's address |
| `tc` flower filters | The test kernel lacks the classifier |
| `tc` u32 filters and a second TAP device | Chosen |

Wrong guess: we meant to tell providers to put their rules in an nftables `netdev` egress chain on the TAP device. The test showed 44 echoes passing such a rule. Frames that `tc` redirects skip that hook, so the manual names `tc` filters, and the test checks both kinds.

## Measurements

`go test ./test/qemu -v`: QEMU 7.2 with software emulation, Debian's 6.1 kernel and OpenSSH, native engine, on a shared machine with 32 cores and a load average of 28 to 109. The stall runs from QEMU's `RESUME` timestamp to the next echo of an SSH session that sends a line 5 ms after each echo. A second SSH session, from a neighbor over the bridge and VXLAN, is the control. It was measured in the last run only.

| Case | Through ovgate, three runs (ms) | Over the bridge (ms) |
| --- | --- | --- |
| Migration | 117, 73, 89 | 193 |
| Blackout of 3.5 s | 157, 97, 82 | 102 |
| No QMP events | 102, 123, 109 | 112 |
| QMP 3 s late | 136, 118, 97 | 224 |
| No QMP at all, blackout of 3.5 s | 211, 99, 80 | 3,226 |
| During a transfer in both directions | 149, 99, 148 | 97 |
| After two stops under the offer | 170, 75, 128 | 112 |
| Cancelled in the blackout, no QMP | 84, 12, 9 | |
| Destination killed in the blackout | 24, 10, 10 | |
| Destination never started | 18, 10, 8 | |

A move costs about 100 ms, and a return to the source about 10 ms. The agent's share is under 2 ms, and the bridge's session is never faster than about 100 ms either. We attribute the rest to the new QEMU process translating the guest's code again, and did not profile it. The bridge's 3.2 s is TCP's retransmission timer. We did not find out why the other long blackout spared it. Hardware virtualization was not measured.

The first run's transfer of 12 MiB took 33 s at a load average of 109, and 7.6 s in the next runs. We did not find the cause beyond the load.
