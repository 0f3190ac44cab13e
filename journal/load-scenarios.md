# Load scenarios in the benchmark

## Problem

fc94469 met every goal of `storm.yaml`, and stalled for 10 to 48 s just outside it. No benchmark had a very hot Linux VM, an overloaded host or an outage before a migration, so nothing would have shown a fix or a regression.

## Options

| Option | Result |
| --- | --- |
| More workload files | Rejected. Their guests are gVisor stacks with stopped timers, and the faults need Linux's timers and congestion control. A workload cannot pin a host to one CPU. |
| Rows on the testbed of the HAProxy comparison | Rejected. It has one gateway, one tenant and no faults, and links the checkout's hypervisor. |
| **`ovgate-sim` commands in a private network namespace** | In use. It measures any version's binaries, with 1 or 16 gateways. A scenario is data: CPUs, VMs, loads, events and figures. |

A plain `make bench` does not run them, because three runs of each take about 25 minutes.

Each session has its own writer, so one without credit delays no other, and no message is skipped. We feared that this and a guest with a goroutine for each connection would become the bottleneck. They did not: in the stall of `hot_vm_18000`, the busiest CPUs of clients, gateway, host and guest worked for 777, 747, 767 and 702 ms.

## First results

Single runs with one gateway and 8 CPUs, in ms. The machine's other 24 CPUs were saturated by other work, and most runs of fc94469 and the lighter scenarios shared their CPUs too. They show that each scenario finds its fault; they are no precise comparison. The new code is 2e99d51 to 0b4378d.

| Scenario and figure | fc94469 | New |
| --- | --- | --- |
| `hot_vm_18000`: stall; the other tenant's p99 | 10,186; 2,650 | 793, 1,081 and 2,893; 21, 32 and 120 |
| `hot_vm_10000`: stall | Not run | 702 |
| `hot_vm_2500`: stall | 419 | 366 |
| `lossy_resume`: stall | 533 and 674 | 631 |
| `host_overload`: goodput; recovery; the other tenant's failed dials | 93%; 2,500; 86 of 230 | 97% and 94%; 750 and 15,000; 0 |
| `closed_connections`: the other tenant's stall | 675 | 40 and 45 |
| `delayed_ack`: median | 31.6, and 50.5 on shared CPUs | 31.3 |
| `small_segments`: the other tenant's failed dials | 72 of 90 | 0 |
| `many_downloads`: longest gap; shells on that VM | 1,572; 1,973 | 1,014; 1,025 |
| `cut_off_host` of 3.5, 15 and 60 s | 3,033; 11,485; 46,465 | 15; 18; 61 |
| `agent_outage_15s` | 9 | 18 |
| `smaller_mtu`: stall at a new MTU | Hangs | 240 |
| `accept_backlog`: sessions that hang | 29 of 50 | 0 |
| `multi_segment`: p99 of the four guests | 260 to 293 | 65 to 118 |
| `memory_budget`, MiB | 882 | 254 |

The stall of 2,893 ms and the recovery of 15 s are from one series, during which the machine's load average reached 340. We suspect that load, but did not prove it.

## Scenarios that first found nothing

- **`accept_backlog` passed on fc94469.** A Go server accepts faster than the gateway's SYNs arrive, so a backlog of 5 never overflowed. It now takes 10 ms for each connection, like one that forks.
- **`one_way_partition` passes on fc94469's daemons,** with requests of 5.2 s. The generator has the checkout's client, which tries the next offer after an unanswered SYN. With fc94469's own `ovgate connect`, 17 of 30 attempts failed.
- **`agent_outage_15s` passes on fc94469,** probably because the TAP device queues the guest's packets for the next agent. It stays as a regression check.
- **`many_downloads` stayed just below 2 s on fc94469,** where a longer experiment had seen 6 s.
- **`closed_connections` got easier when gateways refused.** With 16 gateways on one shared CPU, 14,334 of 60,000 connections were reset. Any failure now breaks a limit.
- **`multi_segment` mixes two costs:** waiting for the guest's timers, and moving 272 KB of backlog for each session. The stall includes both, so the longest gap is reported beside it.
