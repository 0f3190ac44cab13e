# An overload of the hosts that feeds itself

## Problem

When 24 gateways start beside 150 simulated hosts on saturated cores, sessions stall until the run ends. The guess in `announcement-audience.md` was the observers' silence queries. Captures of four such runs had none among their 22 most frequent kinds of packets. Runs with 48 gateways were not captured.

All figures are single runs of `gateway_wave` with 24 gateways on 4 shared cores. At 20,000 migrations a minute, the storm alone saturates those, with stalls of 14 to 17 s before the wave. So most runs had 5,000.

## What the captures showed

The hosts' sockets held up to 2 MB, which is seconds. These then grew:

| Traffic | Needed, a second | In the overload | Change |
| --- | --- | --- | --- |
| Heartbeats to hosts | 3,600 | 6,400 to 7,400 | A late host gets no repeats. 5,900 remain. |
| Locations to gateways | Three holders, once | 3,500, with acknowledgments | A gateway asks a late host for optional ones in one check of eight, and chain holders get no timed repeats from it. |
| Hosts' verdict queries | 0 | 1,600 to 1,900 | At most four subjects in a tick: about 700 |
| Gateways' reports | 6 for each gateway | One for each change of the heard hosts | A burst of eight, then one a second |
| Feed responses | | One for each change: 2,300 packets | 20 a second for each stream after a burst: 1,500 |

Each handoff also made its receiver decode every gateway's registration, and each location made the agent visit all of its VMs. Both are lookups now.

## Results

| Build | Longest echo in the wave | Failed dials |
| --- | --- | --- |
| Before | 33 s | 623 |
| With the bounds on locations and verdict queries | 33 s | 663 |
| And those on heartbeats and reports | 35 and 36 s | 656, 630 |
| And the rest | 26 and 40 s | 240, 876 |
| Before, with `GOGC=100` for the hosts | 33 s | 625 |
| All but the feed's bound, with `GOGC=100` | 10 s; all hosts were heard again within the run | 11 |

**The goal of 2 s is missed.** With the benchmark's own settings, no gain in the stall is resolved. Only the completed migrations rose, from 1,379 to 2,231 and 2,563.

Goroutine dumps of the hosts' processes had 83 to 201 goroutines waiting for a semaphore of the runtime in an allocation, among them the readers of the tunnel sockets. Fifty agents share two processors and a collector with `GOGC=10`, and got 0.2 to 0.3 cores. The last two rows change that setting as an experiment. The benchmark keeps it.

## Roofline

After the wave, the gateways use 24 times 0.07 cores and the control nodes 1.0, which leaves 1.3 for the hosts and the clients. The gateways' profile is flat, and a quarter of the daemons' time is the Go scheduler's. While 20 gateways load 40,000 VMs each for 6 to 8 s, the hosts' three processes have a fair share of about 0.45 cores.

## Next

- Each control node asks the hosts about every VM every 2 s. That is 2,700 datagrams a second, about a quarter of the bytes in these captures, and the hosts decode them on their packet path. A digest for each host would replace them.
- A host still handles heartbeats under its table's mutex, on the goroutine of its tunnel data.
- Removing the chain holders' timed repeats altogether would also help a host that is less than 250 ms late. Three tests of a lost announcement rest on them.
