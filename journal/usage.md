# Usage

## Problem

An operator bills 6,000 tenants by sessions, session hours and bytes. A killed gateway may cost a minute of counts, nothing may count twice, and the store must level off. The sizes of the rejected options are calculated.

## Counting

An atomic add for each packet would share a cache line among all event loops. Each session already has its two byte offsets and a timer, so it adds their growth at each visit and at its end. After a transfer the successor starts from the offsets in the snapshot, and counts no new session.

Counts are kept by tenant ID, which the feed now carries. By name, the last seconds of a deleted tenant would go to its successor.

## Collecting

| Option | Writes with 20 gateways, on each of which every tenant is active |
| --- | --- |
| Each gateway writes its own record every 15 s | 570 KB/s, which an external etcd keeps until its operator compacts |
| One record for each tenant | 6,000 writes, where a transaction of an external etcd has 128 |
| One control node asks all gateways, and writes one record (chosen) | 29 KB/s |

A gateway seals its counts into a numbered batch, and repeats it until a request shows that the store has that number. The numbers are written with the totals, so two control nodes may collect at once. `usage` adds the batches that the store lacks, and so is current without a write. With 6,000 idle tenants it took 51 ms.

An incarnation that ends sends its last batches itself. The first version did that before the next incarnation started. That delayed the restart in a partition, and lost the counts there anyway. It now retries in the background, and an exiting process waits for 5 s at most.

## Leveling off

Records for each hour that are merged into days and months need a merge that is itself exactly-once, and a query that decodes a hundred of them. Running totals need neither: a period is the difference of two records, and old ones are only deleted. The cost is that every record has every tenant. A test of 500 days never has more than 78 records. One of 6,000 tenants with the longest names and huge counts is below 1 MiB. Beyond about 20,000 tenants the record must be split.
