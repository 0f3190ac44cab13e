# Testing coverage, isolation, clocks and disks on real processes

The unit tests of each package passed, but none of these paths had run through whole processes. `test/controlplane` and `test/isolation` found two product bugs. Both were suspected from reading the code, and reproduced before the fix.

## An unknown VM was reported as deleted

After `ovgated restore`, the directory lacks the VMs created since the backup. `LookupLocations` answered "deleted" for an unknown ID, to cover expired tombstones. A migration with a 2 s blackout made the gateway look such a VM up, and its session ended with `vm_gone`. A gateway keeps a tombstone for an hour, so registering the VM again, as the manual advises, could not have helped.

A lookup now omits an unknown VM. The cost falls on a gateway that misses a deletion for over an hour: its sessions to that VM end with `host_timeout` instead of `vm_gone`.

## A drain's deadline depended on the gateway's wall clock

With an 8 s deadline, a gateway 2 minutes ahead reset its session after 0.5 s. One that was 2 minutes behind had not reset it after 30 s.

| Option | Result |
| --- | --- |
| Store a duration, and count from its receipt | Reasoned only: every restart or new snapshot would extend the deadline. |
| Make a skewed gateway not ready | Reasoned only: it needs the control node's time as well, and loses capacity. |
| Send the control node's time in each feed heartbeat | Chosen. The gateway advances it with its monotonic clock, so an outage does not stop the deadline. |

## Skewing one process's clock

Time namespaces offset only the monotonic and boot clocks, and Go bypasses libc, so `libfaketime` has no effect (both reasoned, not tried). A clock interface would test only the callers that use it. The test instead builds the programs with `go build -overlay`, and a `time.Now` that adds an offset from a mapped file. That covers `crypto/x509` and every library, and lets the test step the clock. The first build recompiles all dependencies: 16 s on a shared 32-core machine.

## Do the tests fail?

One build had four safeguards removed, each of which a different test covers:

| Removed | Result |
| --- | --- |
| The host routes by VM ID, not by address | `TestAddressReuse`: the successor got about 950 kB of the deleted VM's bytes. Across tenants the VNI check still held, and the test failed only on its drop counter. |
| The host checks a guest's source address | `TestSpoofingGuest` fails. |
| The MAC of control messages | `TestForgedDatagrams` fails. |
| A ticket is single-use | `TestTicketRefusals`: one ticket opened 8 sessions. |

## Fuzz targets that did not execute

In 10 s with two workers, `FuzzDecodeTransfer` made 154 executions, `FuzzHandle` 956, and several others stopped after a few seconds. The targets were not slow. Go minimizes each new input for up to 60 s, and does nothing else meanwhile. With `-fuzzminimizetime 100x` the two made 39,414 and 121,003, so `make fuzz` sets that flag.

`FuzzHandle` has a second limit: each worker process has its own keys, so no input passes the MAC. `FuzzAuthenticatedBody` seals its input, and `FuzzVerify` applies its input as a mask to a document that the worker has signed.
