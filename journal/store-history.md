# A store notices its own rollback

## Problem

Only `ovgated restore` raised the restore fence. A test started a single member from a copy of its disk while both gateways and both hosts kept running: a deleted token worked again, and a domain's run got the VNI of its former tenant. An external snapshot and the old disks of a majority did the same. [restore-confirmation.md](restore-confirmation.md) lists why the store's revision is no evidence.

A fence that rises by itself stops all new sessions until an operator acts. So a false one is an outage, and the rule has to be exact in that direction.

## What identifies a write

Only the last option was built. The others fell to counterexamples.

| Option | Verdict |
| --- | --- |
| A counter that each catalog write increments | The old disk makes writes of its own and passes it. A control node of 19bcf43 does not increment it, and it takes one more of an external etcd's 128 operations in each transaction. |
| A hash chain over the writes | Exact, but the store must keep every link to recognize a node that was away for a day. |
| A version vector over the control processes | Each mark carries the whole vector, and needs a rule for pruning anyway. |
| Terms, as in Raft's log or PostgreSQL's timelines | Chosen. |

A control node that has listed the store first appends a term with a random ID to the record `history`, and closes the previous term at the revision of the key `version`. Every catalog transaction of every released version compares and writes that key. So a mark (term, revision of `version`) costs no further write, 19bcf43 advances it too, and `--bump-revision` does not change it. A store has a mark's write exactly if it has the term, and the term reaches the revision. A property test compares that with a list of writes under random copies, rollbacks and bumps.

Locations do not advance the mark. Hosts report them again, so their loss needs no operator.

## Why a healthy store is never fenced

| Case | Reason |
| --- | --- |
| A member lags, or the leader changes | A mark names a committed write, and the comparison that fences runs in a mutation, after a quorum round that started after the mark arrived. The comparison with memory before it only saves that round. |
| A faulty host or gateway | It cannot sign a mark. The signature is verified only if the mark is missing, so ordinary calls pay one decoding. |
| A node was down during the confirmation | The fence, the confirmation and the pruning to 128 terms all do the same thing: they raise `since_unix_us`, below which a term's marks are ignored. |
| A new store after `create-store` | It has no key `version`, so its history starts at its first term. A store of 19bcf43 has the key, so its disk counts as old against any mark. |
| Clocks | A term starts after its predecessor, whatever the clock says. A fast clock in the lost history can fence a store that did roll back a second time. |

## The time before the first mark arrives

A revived token must not work even for the first second. So the mirror refuses everything from a listing until the node has compared the marks of all live gateways, as it does without a quorum. Gateways call every 100 ms while a control node is down, and the listeners start before the store opens, so normally this adds one write to a start. A silent gateway delays it until 1.5 s after the process started.

A field in the feed's first request was the first plan. But a host's `ReportDomain` uses another connection and can precede its subscription, and a gateway subscribes at only one control node. A header on every call covers those, and the lease of a gateway that has only its file.

Hosts get the mark with their heartbeats. A record for each write would cost 12,000 messages for each start of a domain.

## When a host has reported

The guess "heard for 25 s" counted a host that reached no control node over TCP. Now the history names the term since which reports are needed, the mark carries it, and an agent repeats it after a round in which all its reports were answered. The answer is stored with the host, so every control node sees it, whichever took the reports. The guess remains only where an agent or a control node of 19bcf43 makes the confirmation impossible.

That still left it in force after a known rollback, where it can allocate a running VM's address.

| Option | Result |
| --- | --- |
| Delete the guess | A node with an external etcd waits for all hosts after each start. An old agent whose feed comes from another node does not register again, so that node would allocate nothing until every agent is upgraded. |
| No guess after a known rollback, and nothing else | Old agents register at different control nodes, and each node would wait for the others' hosts for good. |
| The same, and the node that takes an old agent's registration stores it as that host's answer | Chosen. A rollback gives every host a snapshot, so each one that reaches a control node registers again. The other nodes count it 1 s after they have seen the record. |

With six real agents of 19bcf43 and three control nodes, every node had counted the running hosts 1.1 s after the confirmation, and a frozen one 1.2 s after it continued, in each of three runs.

A host that registers at a control node of 19bcf43 is not stored, so the upgraded nodes refuse to allocate until it registers at one of them. That old node itself ignores the fence, which no later release can change.

Storing the whole wait for each start of a node with an external etcd would have been simpler. One host that is down would then stop the allocations of all control nodes after any restart, instead of those of the restarted one.

## A restore by 19bcf43

A test undid an upgrade with the backup from before it, and upgraded again. The first upgraded gateway presented the mark in its file and fenced the store, because 19bcf43 neither removes that file nor raises `since_unix_us`. It does store the time of its restore, so a term now raises `since_unix_us` to that time. The term's own start would have been simpler, but would hide the old disk of any store that 19bcf43 has ever restored.
