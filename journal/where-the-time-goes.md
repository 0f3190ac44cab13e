# Where the time goes at full size

## Problem

`gentrix.yaml` misses its stall goals on virtual machines ([fleet-scale.md](fleet-scale.md)). We did not know how much of a stall is ovgate's, so we could not choose what to speed up.

## Method

One run of 07bfbeb2 with 300,000 sessions, 40,000 VMs and 1,200 hosts. It used 32 gateway machines and 30 host machines with 4 cores, 24 client machines with 5, and three control machines with 4. Their traffic passes through a user-space tunnel on each machine, and their processors differ by up to a factor of two.

The workload was cut to 20 s without migrations and 70 s at 2,000 a minute, without faults. That gave 2,313 migrations and 47,510 stall samples. Each machine read `/proc/stat`, its CPU pressure and its tunnel's CPU time four times a second. Each host and client machine sent 25 ICMP echoes a second to the gateway machines. A temporary change to the checker printed each sample with its machines.

No session was lost, and no byte was wrong. We allowed too little time for the startup, so the hosts were ready up to 22 s into the ramp-up. That failed the run, with 8,264 attempts without coverage. The listed ones are from its first seconds. The migrations began 88 s after the last host was ready.

**The limit** of a stall is one round trip between two machines. Toward the guest, that is the announcement and then the data. Toward the client, it is two hops. The echoes measure it under the same load, so they include the queues that our own traffic causes. The fastest took 0.66 ms.

## The table

Times are in ms after the resume. The long tail is from 90% to the last.

| | Half | 90% | 99% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| **The limit:** 91,870 echoes | 4.9 | 32 | 132 | 693 | |
| **Stall**, 35,006 samples of ordinary VMs | 12.6 | 67 | 211 | 988 | Slower machines: the rows by stolen cores |
| Times the limit | 2.6 | 2.1 | 1.6 | 1.4 | |
| *By phase* | | | | | |
| The guest runs, with the agent's `Resume` | 1.4 | 21 | 132 | 363 | Over half of the stall in 24% of the slowest 1%, and in 6% of the fastest 90% |
| The client's data has reached the guest | 11.5 | 64 | 205 | 988 | |
| The guest's data has reached the client | 13.8 | 69 | 217 | 888 | |
| The last session of a VM is done | 52 | 170 | 478 | 988 | |
| *By machine: its median stall; its worst* | | | | | |
| 30 host machines | 11; 478 | 26; 836 | | 68; 988 | One had 2.4 of 4 cores stolen, and 109 of the slowest 349 samples. |
| 16 gateway nodes | 12; 330 | 21; 836 | | 23; 988 | One had 105 of them. Echoes to one of its machines took 57 ms at the median. |
| 24 client machines | 11; 503 | 24; 836 | | 34; 988 | The three with most of them had 2.0 to 2.6 of 5 cores stolen. |
| *By the most cores stolen from a machine of the path at that moment* | | | | | |
| Below 0.25: 761 samples | 4.9 | 15 | 204 | 220 | 1 of the slowest 349 |
| 0.25 to 1: 10,726 | 7.4 | 20 | 99 | 625 | 15 |
| 1 to 2: 12,851 | 13 | 44 | 143 | 988 | 50 |
| 2 or more: 10,662 | 31 | 114 | 280 | 888 | 283 |
| *Only machines that averaged below 0.4 stolen cores* | | | | | |
| Their echoes | 2.3 | 5.7 | 18 | 144 | |
| Their stalls, 366 samples | 4.9 | 13 | 86 | 220 | Not traced |
| *Hot VMs, one pause each* | | | | | |
| 1,250 sessions, paused for 0.4 s | 113 | 208 | 247 | 337 | More work: the host's process has one core. |
| 2,500 sessions, 0.8 s | 247 | 850 | 926 | 1,340 | The same, with 1.5 cores stolen from its machine |
| 2,500 sessions, 5.1 s | 11 | 195 | 514 | 1,457 | The backlog. The host machine sent 435 Mbit/s, against a mean of 82. |

A sample is the worst frame of a session in 5 s, and includes a bound on the clocks' error of 2.2 ms at the median. 36% of the samples are whole round trips, because that bound was too large. Each of these overstates the ratio to the limit. A host needs 116 µs for a message on average, guest included, so one message for each session of a hot VM would take about 145 and 290 ms.

The machines' time in the 70 s, as shares of their cores:

| | Computing: all programs and their system calls | Sending: the tunnel | Waiting for the disk | Waiting for a physical CPU | Idle, waiting for packets or timers | Time in which some thread waited for a core |
| --- | --- | --- | --- | --- | --- | --- |
| Gateways | 30% | 14% | 0% | 14% | 42% | 35% |
| Hosts and guests | 35% | 11% | 0% | 14% | 40% | 37% |
| Clients | 26% | 11% | 0% | 21% | 42% | 30% |
| Control nodes | 26% | 7% | 1% | 22% | 44% | 32% |

These cover the whole phase, since most stalls are shorter than the counters' interval. [resume-latency.md](resume-latency.md) divides a single resume on one machine into its stages.

## What stands in the way

- **Ordinary VMs are within 1.4 to 2.6 times the measured limit.** No role is short of cores on average, and nothing on the data path waits for a disk. Four fifths of the slowest 1% coincide with two or more stolen cores, against 30% of all samples. The correlation between a machine's stolen time and its p90 is 0.83 for hosts, 0.85 for clients and 0.55 for gateways. A goal of 20 ms at p99 cannot be shown where an echo needs 132.
- **The quiet machines are not within twice their limit:** 2.1 times at the median, and 4.7 at p99. That p99 rests on four samples.
- **Hot VMs are the product's own gap**, at two to five times the estimate above. Their sessions wait for one host process and behind the pause's backlog.

| Option | Decision |
| --- | --- |
| Less CPU time for each message | Not first. It would shorten the tunnels' queues only if it saved packets. |
| Move sessions off a gateway whose CPUs are stolen | Not built. One gateway node had 30% of the slowest samples. A [degraded gateway](degraded-gateways.md) does not count that as a fault today. |
| Spread a hot VM's resume over cores, and send small sessions before the backlog | The next candidate. Not tried in this run. |
| Repeat the run on dedicated cores | Needed to see the tail that is ours. Not available. |

A wrong guess: we had blamed the tunnels' queues for the network's p99. Between quiet machines it was 18 ms under the same load, so most of the 132 ms is stolen time.

## Second measurement

Two whole runs of `gentrix.yaml` in the [seventh series](fleet-scale.md#seventh-series), with the same method and 6 cores on client and control machines. The table has their 60 s at 2,000 migrations a minute. Each cell is 6c02e495, then db2e2a3a. They ran an hour apart, and the second had twice the stolen time, so they do not compare the versions.

| ms after the resume | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| **The limit:** about 79,000 echoes | 2.9; 4.7 | 13; 29 | 55; 117 | 434; 588 |
| **Stall**, about 29,000 samples of ordinary VMs | 7.2; 12.7 | 38; 80 | 201; 247 | 1,069; 1,476 |
| Times the limit | 2.5; 2.7 | 2.9; 2.8 | 3.7; 2.1 | 2.5; 2.5 |
| The guest runs, with the agent's `Resume` | 1.2; 1.5 | 24; 39 | 182; 164 | 318; 393 |
| The client's data has reached the guest | 6.5; 11.6 | 36; 78 | 230; 238 | 1,069; 1,476 |
| The guest's data has reached the client | 7.8; 13.9 | 40; 82 | 192; 259 | 1,069; 1,401 |
| The last session of a VM is done | 21; 60 | 99; 211 | 382; 480 | 1,069; 1,476 |
| Stall, if the guest ran within 20 ms | 6.6; 10.4 | 22; 50 | 71; 194 | 1,069; 1,401 |
| A hot VM with 2,500 sessions, paused for 0.7 s | 47; 72 | 90; 132 | 168; 200 | 511; 678 |

| Shares of the cores | Computing | Sending: the tunnel | Disk | Waiting for a physical CPU | Idle |
| --- | --- | --- | --- | --- | --- |
| Gateways | 31%; 28% | 15%; 14% | 0% | 10%; 16% | 44%; 42% |
| Hosts and guests | 34%; 32% | 11%; 11% | 0% | 12%; 20% | 42%; 37% |
| Clients | 25%; 22% | 10%; 9% | 0% | 9%; 19% | 56%; 50% |
| Control nodes | 18%; 19% | 4%; 4% | 0% | 13%; 15% | 65%; 61% |

**Why the last were last:** slower host machines. In 95% and 52% of the slowest 1%, the guest itself ran over 20 ms late, against 11% and 16% of all samples. In the first run, 42 of the 60 worst pauses of all phases were on one host machine that had 2.7 of its 4 cores stolen. Without those samples, the p99 is 1.3 and 1.7 times the limit.

**What stands in the way.** The aim of twice the limit is missed, at 2.1 to 3.7 times. The guest's own start is the largest part of the tail, and a stolen core delays the simulated hypervisor and the agent alike, so this cluster cannot tell them apart. The median is a little over two round trips, and includes the clocks' error bound of about 2 ms. Hot VMs are no longer the worst case here. We changed nothing on that path between the two measurements that would explain it, and the earlier run had a pause of 5 s. [hot-vm-resume.md](hot-vm-resume.md) has the attempts on one machine.
