# Clients of an unreachable VM

## Problem

`host_not_heard` had no retry delay. A client asked every broker, each with a new handshake, about once a second.

## Options

| Option | Judgment |
| --- | --- |
| Hold `IssueTickets` | Not built. A released client takes 300 ms of silence for a failure, and asks the other brokers too. |
| A retry delay that grows with the host's silence | Built. Released clients take a refusal with a delay as final. They notice the VM's return up to 3.5 s late. |
| A separate `WaitForHost` in place of the delay | Built. It needs no hedging and adds nothing to the latency estimate. One goroutine checks all waiters every 100 ms, and the gateways once for each host. |
| Keep the connection between retries | Not built. A wait of 5 s leaves few handshakes to save. |

A refusal is final only if the broker has a report of every gateway. With a majority, a broker that is cut off from the only gateway that hears a host would keep its clients from asking the others.

## Results

2,500 separate clients, each for its connect timeout of 10 s, and one processor for each of three brokers. The machine was shared. Requests exclude refused handshakes, which is why the old rate is below the 4.2 of a single client.

| Version | Requests a second for each client | Cores for 1,000 | Other dials, p50 / maximum in ms |
| --- | --- | --- | --- |
| Old | 1.2, 1.0, 1.1 | 0.75, 0.54, 0.71 | 165 / 2,071; 1,371 / 7,594; 225 / 2,725 |
| The delay alone | 0.4 | 0.34 | 5 / 12 |
| The delay and the wait | 0.3, 0.3, 0.3 | 0.21, 0.30, 0.19 | 3 / 8; 5 / 9; 150 / 4,676 |

The last run coincided with a load average above 100 on 32 cores. One `ovgate connect` makes 3 requests instead of 42.

The delay was half of the silence in these runs. 6,000 dials of one `Client`, of which only 128 can wait, then took about a core of each broker just after a zone's loss. So it now equals the silence, and grows to 10 s at a broker that can hold no more waiters. That change was not measured alone. With it, `unreachable_vms` had 0.30 requests a second, and other dials took 4.5 ms at the median.
