# A restored store waits for its confirmation

## Problem

A restored store acted on its backup's records at once. At 19bcf43, scripts and unit tests showed:

| Lost change | Result |
| --- | --- |
| A token's deletion, or the end of a publication | Both worked again |
| A node's removal, with no surviving node that had saved it | The removed gateway got a lease |
| A publication, with no surviving gateway | Another tenant got the port without a quarantine |
| A VM on a host that is cut off | Its address was allocated again |
| A domain's import for another tenant | The former tenant got the domain, unless a host had a placement or a receipt of a later run |
| A domain's run, in a backup without run times | It was listed on its former host, or its sessions were reset |

Each had been repaired in part, by a mechanism of its own: stop receipts on the hosts, a time for each run, a 24-bit hash of tenant, VNI and address in each placement, and a pseudorandom skip of 25 to 75% of the free addresses. Every one of them tried to infer a lost write from what running nodes happened to keep. A write that left nothing on any node cannot be inferred.

## Options

| Option | Verdict |
| --- | --- |
| More evidence on more nodes | Three rounds of that each left a narrower case. A token's deletion and a domain that has not started leave none. |
| Nodes keep the highest revision, and fence a store that is behind | It would also find old disks while any node survives. It needs a new durable file on each node and new agents, and still needs an operator for the content. Not built. |
| A fence from `ovgated restore` until an operator confirms | Chosen. The restore is the one rollback that the program knows of, and an operator is present. |

The price is that no session starts between the restore and the confirmation. Earlier entries rejected a wait for silent hosts and a quarantine of all ports as unbounded. An operator now ends each: by `node remove`, by naming the address, or by `--ports`.

## What the fence covers

Tickets, leases, allocations, publications, new runs of domains, and all calls with a tenant's token. The prototype refused only the tenants' writes, but a revived admin token could still list VMs and end sessions. It also missed conditional tickets, which a gateway checks against the feed's digests without a broker: a revived token's digest made its old tickets valid again. The feed now withholds the VMs' digests, of which every such ticket needs one.

The prototype let a host keep a lost run's ID during the fence. That attaches the run to the backup's record, which may have another tenant, and the agent then resets the sessions because the VNI differs. Now only the recorded run is answered. An agent keeps its sessions while it is refused.

## The inventory's hosts and states

Migrations continue during the fence, so an inventory is outdated when it arrives.

| Option for a running VM whose record has another host | Verdict |
| --- | --- |
| Fail the confirmation | It could never succeed during a migration storm. |
| Place the VM there, as `vm place` does | The new generation overrules a VM that has migrated since the export, and its sessions stall. |
| Accept any host with a placement of that domain | A former owner has one too. Only the deleted run times told them apart. |
| Let the inventory's host report another run | Chosen. A current record is untouched, and the next change of ownership ends the permission. So does the owner's next report of the recorded run, within 5 minutes: otherwise a leftover definition that started on the former host, at any later time, took over the running VM. |

A stopped record has no location to overrule, so it simply starts on the inventory's host. No run gets an ID during the fence, so the state `stopped` cannot be outdated for the recorded run. After the fence it can, which is why a second confirmation ignores its inventory.

What remains: a run that the backup lacks, and that migrates after the export, needs `vm place`. Its sessions continue.

## When a host has reported

The earlier test was "subscribed here, or heard over the mesh". With the skip of addresses gone, `TestRestoreAllocatesNothingThatAVMOfACutOffHostUses` allocated a running VM's VNI after a partition had healed, even with 4 s of waiting after the first contact. A host answers datagrams at once, but takes up to 15 s to notice that its feed is dead. The next guess, 1 s after its subscription, failed the same test: its calls use a second connection, which is dead too and takes another 3 s to time out. So a host now counts 1 s after it has registered again, which every agent does directly before its reports, on their connection. Being heard counts only if there are other control nodes, and only after 25 s. A host that is heard for that long and reaches no control node over TCP is still counted wrongly. An exact answer needs a new field from the agents, and a fallback for those without it.

`mayLackWrites` used to last for the life of a restored store, so each later start of a control node waited for all hosts again. A key now records the wait, and the first node that has all reports deletes it.

## Old disks

The receipts and run times also served a single member's old disk and an external etcd's snapshot, which nothing fences. There, 19bcf43 deleted the record of a domain that had since run for another tenant. Now that domain returns to its former tenant, and a domain that has restarted on another host needs `vm place`. An external cluster's operator sets the fence's key by hand. The second option above would close this for both, but not with the store's revision as its evidence:

- An old disk makes writes of its own from its start, so it passes the revision of a few lost writes before a node reports that revision.
- An external snapshot is restored with `--bump-revision`, so its revision is higher than every lost one. The highest revision of a record is no substitute, since a deletion lowers it in a healthy store.
- A host's report of a domain can precede every node's evidence. So each start would have to admit nothing for some seconds.
- A node that was down during the confirmation would raise the fence again with its old evidence.

It needs a record that identifies the history and that every catalog write advances, signed in the feed so that one faulty node cannot fence the fleet. [store-history.md](store-history.md) has that record, and the hosts' exact confirmation.

## Damage before the first checksums

A replica without checksums got them from its own content. Comparing one hash for each member fails, because members stop at different revisions and compact at different times. So the member that installs such a replica fetches the others, and compares each write that both retain, by its revision. That costs one transfer from each member, once. With a differing write and no majority it waits, since either side may be the damaged one. A single member has nothing to compare with.
