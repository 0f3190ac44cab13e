# The netstack VM: checkpoints and execution model

## Problem

The simulator needs 40,000 guests with a TCP that is not ours, whose state moves to another process in
every TCP state. A restore that outlasts the blackout delays the resume, so a VM with 1,500 connections
has to move in well under 300 ms.

Figures are from `go test -bench . -cpu 1 ./internal/sim/guest` on an AMD EPYC machine that was running
other work, unless stated otherwise.

## Checkpoints

| Option | Save and restore, 8 connections | 1,500 connections | State, 8 connections |
| --- | --- | --- | --- |
| gVisor's `pkg/state` (an earlier prototype, on a 10-core machine) | 5.5 ms (medians) | not measured | 48 KB |
| Per-connection checkpoint (chosen) | 0.57 to 0.59 ms | 31 to 49 ms, 1.7 MB | 10 KB |

`pkg/state` is the supported way, and was not tried again here. The prototype and gVisor's source show why:

- All restores of a process must be serialized, because the tcp package counts them in global wait groups.
  One large VM would delay every other VM that arrives on its host.
- It does not save timers. Unacknowledged data is not retransmitted after a restore, the SYN-ACK backoff
  restarts, and the zero-window probe state and SACK scoreboard are lost. Repairing that needs
  unexported access anyway.

Linux's `TCP_REPAIR` approach, which sets a few sequence numbers on a new connection, was only reasoned
about. It loses congestion and recovery state, which is what a migration test should preserve.

The chosen design builds a new stack, creates each endpoint with gVisor's constructors, and overwrites all
numbers and booleans of the endpoint, sender, receiver, handshake and segments. Reflection finds those
fields, so no hand-written list can omit one. Only pointers and timers are handled by name. The price is
`go:linkname` and unexported fields, all listed in `tcpstack/gvisor.go`. A missing field fails at
initialization and a missing function at link time. A changed function signature is not detected, except
by the tests of each TCP state.

## Execution model

gVisor starts `GOMAXPROCS` goroutines for each stack, and its `Pause` does not stop timers. The guest ends
those goroutines and calls gVisor's segment handlers itself, under one mutex for each VM. Its timers are
in a heap on a clock that stops during a pause. As a result:

- A pause is the acquisition of a mutex, and every packet has been sent by then.
- A timer keeps its remaining duration, so it never fires early, and the pause enters no RTT sample.
- An idle VM with 8 connections holds 92 KB of heap and no goroutine. The prototype had 132 to 247 KiB
  resident and 10 to 41 goroutines. The two measures differ, since heap excludes garbage collector headroom.

Go's timers can fire about 1 ms late in an idle process, so the guest uses `internal/sim/alarm`.

## Bulk throughput

A profile of a bulk echo was flat: the cost is gVisor's work for each packet, not copying. The link
therefore does what a network card does for a Linux guest. Echo of batches of 40 full segments, one core,
including the construction of the peer's packets, three runs each:

| Link | MB/s |
| --- | --- |
| No offload | 166, 175, 181 |
| gVisor's software segmentation (the first version; two separate runs) | 151, 200 |
| Segmentation in the link only | 233, 234, 250 |
| Merging of received segments only | 277, 293, 293 |
| Both (chosen) | 590, 665, 713 |

A 64-byte echo costs 7 to 9 µs with and without the offloads. gVisor's `gro` package was not tried.

One attempt failed. Setting `RXChecksumValidated` on a merged packet has no effect, because gVisor's NIC
overwrites it, so every merged packet was dropped. The migration test passed regardless, because it
delivered one packet at a time, and the benchmark's byte count caught it. The link now verifies all
checksums itself, and the test delivers batches.

## Known differences from Linux

- Congestion control is Reno, and every received batch is acknowledged at once, without a delayed ACK.
- When gVisor retransmits a FIN in LAST-ACK or CLOSING, it moves to FIN-WAIT-1, and then stays in
  FIN-WAIT-2 for 60 s. The open connection count treats that state as closed once the peer's FIN has arrived.
- RACK is [suspended](connections-after-a-cut.md) during the recovery from a timeout, so a retransmission that is lost in it may need another timeout.
- The retransmission timeout count includes zero-window probes.
- The guest answers only TCP, and opens no connection of its own.

## A retransmission timeout of 3 s after a lost SYN-ACK

`failures.yaml` showed single frames that took 7 s in its phase with 1% loss. Packet traces of a small workload with 2% loss showed guests that retransmitted 2.2 to 3.1 s after a SACK, instead of 200 ms. gVisor repeats a SYN-ACK after 1 s with its original timestamp, takes the echo as a round trip of 1 s, and starts with a timeout of 3 s. Linux sends a new timestamp, and the workloads ask for Linux's behavior, so the guest now discards that sample. The gateway is unchanged, and a real gVisor guest would still wait that long.

Worst frame latency in that workload, two seeds on a heavily loaded machine: 3.8 and 20.2 s before, 3.1 and 3.1 s after. What remains was not traced; two lost SYN-ACKs in a row would take 3 s.
