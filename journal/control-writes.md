# How control nodes write to the store

## Problem

Every control node accepts writes, and their rules span records: unique names, addresses and VNIs, no VM without its overlay, no overlay over a lease. The customer's fleet needs 18,000 small writes and 40,000 VMs before the first session. Location reports arrive at all nodes meanwhile.

## Options

1. **One etcd transaction for each request, with a key for each unique index.** Reasoned about only. A VM would need four keys, so the store and every cold start would handle four times the records. Each rule would exist twice, as a comparison and as an error message.
2. **Validate against the in-memory mirror, and guard with one version key.** The rules become plain I/O-free code and all writes are serializable, but they commit one at a time.
3. **Option 2 with group commit.** The writer runs every waiting mutation against the mirror under its lock, collects the writes, undoes them, and commits them as one transaction. Readers never see the tentative state.
4. **Option 3, and the winner yields.** A node that wins has its next group ready before a loser has validated its own again. So the loser's transaction writes a marker in its else branch, and a winner that sees a new marker sleeps for twice its commit time.

`BenchmarkFleet`, step 2: 6,000 sequences of tenant, overlay and token, 128 in flight, spread over three nodes in one process. Options 3 and 4 alternated. The machine's load average rose from about 2 to 32 during the runs, from other work.

| Option | Total, s | Slowest sequence, ms |
| --- | --- | --- |
| 2 (one run, with the yield) | 48.1 | 3,218 |
| 3 | 5.3, 7.2, 5.7 | 472, 708, 390 |
| 4 | 3.4, 2.9, 5.2 | 205, 209, 294 |

Option 4 is in use. The yield was meant only for fairness, and was expected to cost throughput. It was faster in each pair, probably because groups grow while a node sleeps and fewer transactions lose; that was not measured separately.

## Reports have their own writer

Locations, host registrations and verdicts depend only on the record that they replace. Their writer compares each key's revision instead of the version key, so a migration storm never conflicts with administration, and two nodes conflict only over the same VM. The location is part of the VM's one record, so a report cannot bring a deleted VM back.

## Costs

- A request above one transaction is validated under the mirror's lock, which stops that node's broker for the time of the validation. The whole import of 40,000 VMs takes 2.0 to 2.8 s; the lock's share was not measured.
- A write that is in flight when the leader dies has an unknown outcome, and is reported as such after 3 s. It is not retried, since a creation would then answer that the name exists.

## Time

Quarantine and retention count from each node's own first observation, on its monotonic clock. A stored wall-clock time would let one skewed control node release an address early. The price is that a restart of all nodes starts the periods again.

## A gap in the first version

A restore from a backup dropped the leases granted after it, while their gateways kept running. Their addresses could have been leased again. A registration is signed and includes the address, so control nodes now adopt every gateway that their mesh hears and the store lacks, before each allocation.

Adoption misses a gateway that is cut off from the control plane and still serves its sessions. Letting the hosts report their gateways would need a hold-down time after each restore, and any such time is a guess. So the hosts enforce it: a node that hears one gateway with an address answers a second one with `AddressConflict` and ignores its messages. The second one has no session yet, ends its incarnation, and leases the next address.

## A deletion that the directory lost

Reading the writer suggested that a VM which is created and deleted within one quorum round could keep its record. There were three paths. Each has a test that failed first.

| Path | Fix |
| --- | --- |
| The writer added requests to a group after its quorum round. Such a request could miss a write that another node had confirmed before it. A mutation that writes nothing has no condition to catch that, so a deletion report found no VM and was confirmed. A management request could get a wrong `not_found` the same way. | The group is fixed before the round. |
| A deletion report for an unregistered VM was dropped, and a later `CreateVMs` with that ID succeeded. | It leaves a tombstone. Letting the host repeat the report was only reasoned about: the VM would exist in between, and the host would not know when to stop. |
| With that tombstone, a creation could still overwrite it, because the catalog compared only the version key. | The catalog also compares each key that it writes. |

A review found that the third fix let location reports starve a deletion: a report for any of its up to 1,023 VMs made the whole group conflict, which also holds up the catalog's other writes. `TestDeletionDoesNotConflictWithLocationReports` forces that order; it was not seen in a fleet. The catalog's tombstones have no condition on their key again, since a deletion supersedes every report.

An import that lists such a VM now fails as a whole and names it, like a repeated import after a deletion. A creation more than an hour after the deletion still succeeds.

A fourth path was on the host, and a test confirmed it: an agent that restarted before the confirmation forgot the deletion, and no hypervisor repeats one. `Delete` now creates an empty file before it returns, the confirmation removes it, and a new process repeats the event. A field in the state file was only reasoned about: its writer runs after `Delete` has returned, and the first snapshot after a rollback would drop the field. An old disk can only repeat a deletion that the table once accepted, and nothing supersedes a deletion. If the file cannot be written, the agent logs and counts that, and `Delete` still succeeds, since the VM is gone by then.

The writer's changes may cost throughput. Steps 1 to 3 of `BenchmarkFleet` ran alternately on 2 CPUs of a machine with a load average above 100. The new writer was slower in four of six pairs:

| Writer | 6,000 tenants, s | Import, s |
| --- | --- | --- |
| Old | 11.1, 5.6, 6.8, 5.6, 9.3, 10.0 | 3.6, 2.3, 2.7, 2.3, 4.6, 4.1 |
| New | 9.2, 7.8, 9.7, 8.4, 10.8, 7.8 | 2.7, 3.1, 3.9, 4.5, 6.0, 2.1 |

The review repeated this on 4 CPUs at a load average of 90 to 140. The import took 6.6, 7.7, 5.0 and 4.1 s with the old writer and 5.5, 3.6, 4.7 and 7.2 s with the new one; the tenants 11.1, 13.7, 12.2 and 11.4 s against 14.5, 12.2, 15.4 and 7.9 s. Any difference is below that noise.

The whole benchmark often failed on those CPUs, with "first record does not look like a TLS handshake". That is a refusal by admission control, whose limit for a handshake's wait is 200 ms. Step 7 now retries as a client does, and reports the count: 0 in two runs, and 616 and 803 for 20,000 handshakes when two runs shared 2 CPUs. All four passed.

## Importing through the command

`TestImportFleet`, with three control nodes on a loaded machine, one run: 0.51 s for the dry run of 40,000 VMs, 1.5 s to register 39,900, and 0.39 s for a repetition.

Of 51 variants of a small import file, 18 gave the expected result at first, and none was misread silently. Semicolons, tabs, CR line ends, rows of separators or spaces, a trailing separator and "Provider ID" as a header were refused, and are now read (26 of 51). The others are refused with the cause, except that a file with only a header registers nothing. Unknown columns stay an error unless `--ignore-column` names them: skipping a misspelled `address` would allocate addresses that the running VMs do not have. Bytes that are not UTF-8 used to become U+FFFD in a provider ID, which we saw in the code. They are now refused.
