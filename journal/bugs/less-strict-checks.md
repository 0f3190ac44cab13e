# Failures were answered in the simulator, a test and the checkers

**Found by** the independent review of the changes since 0.1.0. A second reader checked each replacement.

**Symptom.** Workloads and tests passed under easier conditions than the promises have, and one exception hid [a real fault](busy-sessions-on-losing-side.md).

**Cause.** Each change followed a failed run, and altered what measured the product.

## Undone

A change was undone only if the tests that it affects then passed four times in a row with the race detector.

| Change | Now | Result |
| --- | --- | --- |
| A session with gateway and VM on a losing side had until the partition's end | 5 s | `TestPartitionsKeepPromises` failed, and passes after the product's fix |
| A rollback excused a drained gateway's sessions | Only a restore does | `TestRestoredStoresKeepPromises` passes |
| A bystander's dials during an overload were retried | Each must succeed | `TestOverloadedLoopAdmitsAnotherTenant` passes. The refusal behind the retries did not recur, so it was not traced. |
| A guest's connection was excused once its verdict was forgotten | No excuse | The deterministic simulation passes with its default seeds |
| Hosts ran at nice 10, and the other nodes at nice 2 | Equal priorities | No test has the 64 hosts from which that applied |
| Users postponed their garbage collection after a missed datagram | Removed | `TestSmoke` and `TestEveryFault` pass |
| An accepted fallback ticket was excused if the attempt had a second dial | It counts | The same. Without the gateway's record, the last dial to it is the time of the accept; a plain revert would blame a refused ticket for a later, valid offer. |
| After a host's cut, attempts were exempt for 5 s, and a guest's data had the cut's duration | 3 s, and 2 s in both directions | Only runs on several machines have this fault |
| The fuzzer judged checksums with the product's own code; a late RST for a tickle ACK had lost its test | gVisor judges; a new test | Pass |

Beside a second cluster on the same three CPUs, `TestSmoke` and `TestEveryFault` missed their ramp-up goal in 6 of 10 runs, before any fault. The worst two also had silent hangs, with attempts that waited 16 s and more for CPU time. `TestGuestsKeepPromises` then had stalls of over 2 s in 2 of 4.

**Cost.** The full-size workloads were not run again. The table of `failures.yaml` left `docs/performance.md`, and is in [separate-users.md](../separate-users.md), whose runs at nice 0 broke promises. Expect that again on one machine. The remaining figures say what they were measured with.

## Still in place

- **The simulated guest suspends RACK after a timeout.** The strict form reverts a355200. The product fails it: after a lossy cut, gVisor starts a fast recovery that counts the lost flight as in transit, and sends two segments for each timeout. [connections-after-a-cut.md](../connections-after-a-cut.md) has the trace, and why no ACK of the gateway repairs it.
- **The deterministic simulation excuses a delivery to a host that has attached another host's VM ID**, and injects that fault only while every node is current. The strict form deletes `isIntruding` from `sendPacket`, and both `isCurrentEverywhere` guards. The first deletion alone fails seeds 27 and 36: a packet in transit to a VM's former host reaches what that host has attached under the ID.
- **Slow readers are exempt from the guest's 5 s** in `test/promises`. The strict form lets the guest poll for `POLLERR` instead of sleeping, and exempts it only after it has read EOF. That had no late reset in four runs each of the partitions, the restores and the lossy tunnels. It affects five more scenarios, which did not get their four passes.
- **The hypervisor stand-in reattaches its VMs concurrently**, which the host API does not ask of a hypervisor. The strict form is a plain loop in `reattachMachines`. By reading: `Attach` waits up to 1 s for a gateway or the directory to accept it, and each later VM has no network meanwhile. The scenarios with restarted agents were not run with the loop, so the stall is not measured.

## Known faults without a test

`tcp.TestKnownFaultsOfGuestTimersStillShow` now has four of the guests' known faults as expected failures, with stalls of 3.5 to 13.8 s. The write after a freeze stalled for only 1.9 s there, and was left out.

## Two undetected safeguards

The independent check missed the removal of `Pause`'s expected epoch and of the order of drain decisions. By reading: its run had one late `Pause` among dozens of faults, and nothing made a rollback's disks hold a canceled deadline.

The extended run now has a cluster for each: `TestLatePausesKeepPromises` and `TestRolledBackDeadlinesKeepPromises`. Each fails without its safeguard. The other clusters are unchanged. Both have since joined CI.
