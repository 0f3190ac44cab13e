# The client's stream

## Problem

One `Conn` type serves a load generator with 300,000 idle sessions and a single bulk transfer. It must see a reset while the application does not read, and `crypto/tls` cannot continue after a write timeout.

## Choices

The alternatives were reasoned about, not built.

- **Reading.** One goroutine waits with a one-byte buffer and borrows a pooled one for the rest of the record. A fixed buffer would cost 16 KiB per session. A small one of 256 bytes would wake the consumer twice per record.
- **Writing.** `crypto/tls` writes into a queue, which the caller of `Write` flushes. Eight records share a system call, a Credit frame never blocks `Read`, and at a deadline a temporary goroutine takes over the remainder. A permanent writer goroutine would add a stack to every session and a wake-up to every message.
- **Reset and buffered bytes.** Delivering them all delays a slow reader's reset by up to 16 MiB. Dropping them loses a server's last error message. They stay readable for 250 ms.
- **`connect` after the guest's FIN.** A guest that closed and one that half-closed look the same until data is sent. Exiting at once loses a late reply, and waiting for stdin hangs. It waits until stdin has been idle for 5 s.

## Measured

Single runs on a shared 32-core machine at a load average of 20 to 60, with the netstack engine and a Linux guest. They are lower bounds, and none shows the goal of 4 Gbit/s from end to end.

| Measure | Result |
| --- | --- |
| Two `Conn`s joined by a TLS relay, 4 cores (`BenchmarkTransfer`) | 3.7 to 4.3 Gbit/s over three runs |
| `connect`, up and down | 1.3 and 1.2 Gbit/s, with the process at 29% and 43% of a core |
| `forward`, up and down | 2.2 and 1.8 Gbit/s |
| 512 MiB over a 100 ms round trip, up and down | 0.85 and 0.87 Gbit/s |
| Idle session, 3,000 in a process | 11.7 kB of heap and 5.8 kB of stack |
| CPU time for those idle sessions | 0.5 s in 4 s |
| Allocations per record | One, inside `crypto/tls` (`readFromUntil`) |
