# The directory feed

## Problem

Up to 56 gateways need every location, and 4,000 hosts need the gateways and verdicts. Workloads delay single location records by up to 13 s, drop them and reorder them. A gateway must find a dropped record while heartbeats continue, and must be ready within 2 s with 40,000 VMs.

## Decisions

The alternatives below were reasoned about, not built.

**Numbers belong to the stream, not to the store.** With store revisions, a subscriber could resume at another control node. But revisions are sparse for a filtered feed, one covers a whole transaction, and the server would need a history. A new stream simply starts from a snapshot. That is affordable: 16 subscribers at once leased an address and applied 47,000 records in 0.42 to 0.57 s (`BenchmarkFleet`, three runs, one process, a map as the handler). So there is one recovery path, and every start tests it.

**A gap repairs one record.** With 1% loss, a snapshot of 40,000 records has about 400 gaps, so resynchronizing by snapshot would never converge. The control node keeps each stream's records until the subscriber acknowledges them, as pointers shared by all streams, and sends single numbers again.

**Records apply as they arrive.** The epoch rule makes order irrelevant. Waiting for the sequence would put every record behind the slowest one.

**The subscriber sends the heartbeat, and the control node echoes it** after all earlier records, with the age of its quorum confirmation. The lag is then measured on one clock and includes a backlog in TCP. A heartbeat that the server originates looks fresh on arrival however long it was queued.

**Deletions stay for an hour.** A gateway could instead treat every VM missing from a snapshot as deleted. That needs a second set of all IDs, and misses a VM that the gateway knows only from a ticket. Tombstones also let a late report be told apart from one about a VM that is not imported yet. Hosts and overlays are few, so for them the subscriber does compare snapshots.

**A timeout discards the socket.** After a partition, an old TCP connection waits for its backed-off retransmission timer, which can take as long as the partition did. Reports, the feed and unary calls each have their own connection, so that a slow report does not cost a snapshot. Control nodes accept reports before their store is open. From a restart of all three until each issued a ticket took 1.1 to 1.4 s with 40,000 VMs, including the store's start.
