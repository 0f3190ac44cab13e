# Listeners for 20,000 published services

**Problem.** A listener for each service and gateway limited the fleet to 1,024 services, and the goal is 20,000. With a limit of 20,000 descriptors, no setting could reach that. Each change to a publication, and a timer four times a second, also visited every service under the lock that SYNs need. [publication-limit.md](publication-limit.md) had made the limit an honest refusal.

| Option | Verdict |
| --- | --- |
| **One listener for each port, with a limit that follows `RLIMIT_NOFILE`** | Chosen. It suffices with the packaged unit's 1,048,576 descriptors, and needs nothing of the kernel. The limit differs between machines, so the refusal stays. |
| Assign each service to a few gateways | Not built. Existing services would lose addresses that clients have cached, one service could use only those gateways, and three gateways would still need every port. |
| Open a listener at a port's first SYN | Impossible without a firewall rule: the kernel's RST precedes the raw socket's copy. |
| A BPF `sk_lookup` program | Not built. It is the kernel's tool for this, and costs established connections nothing. It needs `CAP_BPF`, which existing units lack, and a new library. |
| nftables `redirect` | Not built. It needs connection tracking for every client, and changes the port that the firewall and the SYN gate see. |
| nftables `tproxy` with a set of ports | Built, in the commit "Accept all published services on one listener", and replaced. |

**Why `tproxy` was replaced.** It worked: one socket served 20,000 ports, from a table that ended with its process. But a gateway then refused to start without Linux 5.13 and `nft_tproxy`, which breaks deployments that run today. It changed the machine's ruleset, also in every test with a public address. All tenants shared one accept queue, so one tenant's flood filled it for the others. Steering also takes another program's port without an error, so each port had to be bound once anyway. What it saved was descriptors, of which the packaged unit has plenty.

**The listeners share one epoll instance.** The first version accepted all ports on one goroutine. But an admission may wait, for the audit log or for a control node, and would then delay every tenant. So the events are one-shot, and a port has a goroutine while it has connections. A review handles only the changed records, and the ports that could not be opened. It opens at most 256 listeners, because the same goroutine selects the backups. Only a change of the gateway's availability and the start or end of a SYN flood visit every listener.

**The reservation is static:** a sixteenth of the descriptor limit, at least the former 1,024, and at most half. Taking descriptors from the sessions as ports open would make a gateway's capacity fall below its open sessions.

**Ports.** The default range is now 20000-65535, or 45,536 ports. Those above 32767 are assigned last, since a firewall may have the old range. A port still identifies its service on every address, so the quarantine is unchanged. Pairs of address and port would multiply the range, but only together with the assignment of services to gateways.

## Backups and zones

A backup can take an address only on the same Ethernet segment, and no record names the segment. Preferring the own zone would lose both backups with a zone; ignoring zones could leave both on another segment. So the first backup is in the gateway's zone, and the second in another. A later backup already takes the address when it sees no announcement. Fleets with a segment for each zone were not tested, and the documentation still requires one segment.

## Measurements

These are of the `tproxy` version. `bench --fleet published_services`: 20,000 services with two backends each, on 2,000 guests of 120 hosts, with the default interval. Three runs on four cores of a machine whose load average was 30 to 150, so the times and CPU figures are rough. The third shared its cores with tests, which saturated them. The old version cannot serve this size, and was not run beside it.

| Figure | 3 gateways | 9 gateways |
| --- | --- | --- |
| Checks for each backend and interval (before: one for each gateway) | 0.99; 0.95; 0.98 | 0.99; 0.94; 0.97 |
| Cores of one gateway | 0.30; 0.32; 0.40 | 0.18; 0.18; 0.21 |
| Cores of all hosts and guests | 1.11; 1.14; 1.32 | 1.54; 1.42; 1.30 |

Every publication succeeded, in 129, 145 and 223 s for all, with 64 calls at a time. A gateway then had 41 to 49 descriptors and 116 to 178 MiB, and its table had 20,000 ports. Six more gateways were ready after 3.0 to 3.8 s.

The last phase is an echo through each service. In the third run, with 64 clients, all 20,000 were correct, within about 75 s. **The first two were stopped before its end.** Four clients made only about 46 a second, and a separate probe with 64 did not finish in 75 s. In eight samples, DNS took at most 4 ms and the handshake 11 ms, but the first echo took 118 to 961 ms. Without health checks, the test with 1,100 services takes under 5 s in all. The suspect is the three host processes, which answer 8,000 checks a second, started in bursts four times a second, on contended cores.

**The bursts were a wrong guess.** The commit "Give each public port an ordinary listener again" spread each review's checks over 25 batches, and a later one removed that. These are alternating runs with ordinary listeners and 9,000 services, since the machine allowed 20,000 descriptors:

| Figure | Bursts | Spread |
| --- | --- | --- |
| Cores of all hosts and guests | 1.04; 1.00; 1.07 | 1.49; 1.56; 1.53 |
| One client, from the DNS query to the echo, p50 in ms | 2.4; 2.2; 3.0 | 3.3; 4.0; 6.4 |
| The same, p99 | 21; 19; 42 | 18; 26; 38 |
| 64 clients, p99 in ms | 172; 137; 1,040 | 201; 299; 1,322 |

A burst shares system calls and wakeups, and the delay rises only as the cores fill. Every session succeeded.

**What still follows the fleet's size.** Each gateway holds every service's record. Each batch of new publications also rewrites all of `public-ports.json`, which took 35% of a gateway's samples during the bulk publishing. The copy no longer uses reflection; the gain was not measured. Saving less often would lengthen the time in which a rollback can lose a port's use, so an append-only file is the next step.

## For a tester

- A SYN flood on one service, while another tenant's clients connect.
- A drain and an undrain with tens of thousands of ports, beside open sessions.
