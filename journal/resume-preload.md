# Taking the last round trip out of a resume

## Problem

A resume cost one round trip before the guest had any waiting byte: the announcement to the gateway, and the data back. The destination's buffer held only what the old host had forwarded, which the gateway retransmitted anyway, and was dropped after 200 ms because its ACKs harm a guest whose clock runs.

## The two versions

| Version | Commit | What it does |
| --- | --- | --- |
| No buffer | 0c5d5b5 | The destination drops every packet until the resume. |
| Preload, kept | 50d28a1 | During the pause, connections send their data through the path's scheduler into the destination's buffer, without timers. The resume does not retransmit it. Forwarded packets are dropped. |

Preloading became possible with the held acknowledgment number of [linux-guest-timers.md](linux-guest-timers.md): such packets give the guest no sample, however long they wait.

## Measurements

All runs alternated on 8 reserved cores of a machine whose other 24 were saturated, which shows in every tail. The workload is a twenty-fifth of `storm.yaml` with 2 gateways, 14 hosts and about 260 migrations in 15 s. These runs used the prototypes of both versions, whose preload had no age limit. Figures are ms, for three runs.

| One-way delay | Version | Typical stall | Median toward the guest | p99 | Hot VMs, median | Unaffected p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | No buffer | 5.39, 3.42, 0.76 | 3.41, 1.65, 0.74 | 32, 23, 4.1 | 13.0, 6.5, 2.7 | 36, 13, 0.7 |
| | Preload | 0.98, 3.25, 0.50 | 0.74, 1.60, 0.43 | 8.2, 25, 1.4 | 10.1, 10.8, 3.6 | 6.8, 13, 0.6 |
| 0.5 | No buffer | 2.65, 3.71, 2.55 | 2.44, 3.02, 2.39 | 4.7, 18, 3.7 | 10.8, 12.5, 8.0 | 3.8, 10, 3.2 |
| | Preload | 2.26, 1.80, 1.87 | 1.34, 1.21, 1.18 | 9.9, 15, 4.4 | 12.0, 10.5, 9.2 | 7.4, 3.9, 3.5 |
| 5 | No buffer | 11.6, 11.4, 11.4 | 11.4, 11.4, 11.2 | 17, 13, 13 | 17.5, 17.5, 13.2 | 15, 8.7, 10 |
| | Preload | 6.4, 10.5, 6.3 | 5.7, 6.1, 5.6 | 9.0, 53, 11 | 12.6, 18.1, 10.6 | 12, 33, 9.9 |

Preloading halves the median toward the guest when there is delay. What remains is the one-way delay of messages sent after the resume. The p99 follows the machine's noise, in the last column, and is not resolved. Without delay only the third run was quiet.

A Linux guest with 2,500 sessions of 2 KiB messages, from the benchmark's scenarios with the pause shortened to 300 ms, on the two commits (the preload's with three later fixes):

| Figure, ms | No buffer | Preload |
| --- | --- | --- |
| `hot_vm_2500`, longest stall | 93, 101, 103 | 92, 112, 125 |
| Another tenant on the destination, maximum | 23, 37, 26 | 39, 37, 39 |
| `lossy_resume`, p99 | 101, 102, 96 | 95, 95, 94 |
| `lossy_resume`, longest stall | 202, 158, 149 | 138, 155, 159 |

So a hot VM gains nothing, and may lose about 10 ms, as may its neighbor. Its stall is CPU time. By reading, the agent delivers the buffer in one piece inside `Resume`, before the stand-in thaws the guest, and its receiving goroutine can wait behind that. We kept the preload because the typical VM is small, and gains in proportion to the network's delay.

## Limits

- **1.5 s.** A QEMU guest can stop, run on its source again and migrate minutes later, and the destination never learns that. Old data in its buffer could then match a wrapped sequence number. So the buffer expires, and the gateway retransmits after a longer pause, where one round trip matters least.
- A buffer that overflows or is lost with its agent is repaired by tail loss probes.
- Gateways do not preload to an agent without path receipts, which is also one with the old buffer rules.
