# The control plane's restart with 400,000 VMs

## Problem

All control nodes of 19bcf43 needed 11 s to restart with 400,000 VMs, and dials failed. The goal was 3 s. It was missed: see the roofline below.

Reading and a profile showed where the time went:

- The database was decoded four times for its checksums, and then read through etcd's client.
- Nothing ran in parallel with etcd's own start.
- Each VM's name had two maps of its own.
- The garbage collector took 45% of the CPU time that remained after the first three were changed, on a heap that only grows.
- After the start, every gateway got all VMs again, and every host had each of its VMs signed again.

## Changes to the start

| Change | Alone |
| --- | --- |
| One verified pass yields the listing, which is decoded and indexed in parallel while etcd starts. One index for names. A Raft snapshot after 4 MiB, so that an import leaves the log. | Not measured alone. One node on four cores then took 5.4 and 4.3 s, the first of them with 16 s of CPU time. |
| No collection until the node is ready, presized slices, and a hash of the file instead of a second verification of its copy | 3.3 and 3.2 s, the second with 6.5 s of CPU time |

A large untouched allocation would delay the collector without a global setting, but its size follows the database, and the kernel may refuse it. The pause ends after 5 s, because a node that waits for other members produces garbage without a bound.

## Resuming a feed

| Option | Verdict |
| --- | --- |
| A log of changes on the control node | It does not survive the restart for which it is needed. |
| Every record above a revision | Right for locations, whose deletion is a record too. A deleted token's digest leaves nothing to send. |
| Hashes of buckets for everything | It needs no history, but a gateway would keep a hash for each location. |
| Revisions for locations, buckets for digests, and the few other records in full | Chosen. |

A bucket's hash is SHA-256 of its sorted digests. An XOR could be kept incrementally, but a tenant chooses the digests of its services, and could cancel a token's deletion with them.

A revision means something only within one [history](store-history.md), so a position also names its term. A host's feed can be 5 s behind the answers to its reports. Repeating everything after any recent report would hit a quarter of the hosts in a storm. So each answer carries its position, and the host presents those too.

## Results

Three control nodes, three gateways, 60 hosts and the load shared five cores of a machine with a load average of 40 to 85. Only 6,000 of the VMs were attached. Each version had one run with two restarts, the new one first.

| | 5f00f6f | New |
| --- | --- | --- |
| Restart of all | 20.0 s, 18.3 s | 6.2 s, 4.9 s |
| Failed dials | 274, 160 | 0, 0 |
| A control node's memory | 2,063 and 2,421 MiB | 1,360 MiB |
| A gateway's CPU time in the next 12 s | 3.1 s, 2.7 s | 0.7 s, 0.7 s |
| 12 more gateways at once | 35 s | 14 s |

With 1,200 agents and all VMs attached on the same five cores, the new version took 13.4 and 8.6 s, with 69 and 0 failed dials. Twelve more gateways then took 42 s, and 599 dials failed, the last of them because a host did not answer. The old version was not run at that size.

## Roofline

Three starts of 6.5 s of CPU time need 3.9 s on five cores. With cores of its own, a node is bound by 0.6 s of verification and then 2.0 s in which one thread of etcd inserts the keys into its B-tree, in the order of their revisions. Getting well below 3 s needs fewer keys in etcd, such as one for a group of VMs, which changes the stored format.

## Pages

Sessions are paged by ranges of their random IDs. In the order of tenant and VM, every gateway would send all its remaining sessions for each page. By gateway, a session that moves would be missed.

The first selection of a page of VMs sorted and cut a buffer of twice the page size, and `vm list` took 4.9 and 12.5 s in the two runs above, against 9.7 s for 5f00f6f. A sample of the keys now bounds each page before its one sort.
