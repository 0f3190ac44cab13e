# An agent's old disk deletes a VM that has a deleted VM's ID

**Found by** the review of the journal. It is open, and no fix keeps the promise that a successful `Delete` survives a restart.

**Symptom.** An agent that is cut off saves a deletion, and loses that disk. The hypervisor attaches the same ID again. When the old disk returns, the VM is deleted.

**Why it stays.** The agent starts with the same file, and finds the same location at every node, in two histories: the one above, and one in which it has only restarted. An `Attach` at the recorded epoch changes nothing at the other nodes, and an API port does not outlast the agent. The second history requires the deletion.

| Evidence that would differ | Objection |
| --- | --- |
| The directory remembers each host's last disk | One start without the mounted disk then discards deletions whose calls have succeeded. |
| The directory stores each attachment | One write for each VM at each restart of an agent, and none while the control plane is down. |
| The agent waits for the hypervisor's attachments | Nothing says when they are complete. |

The call had succeeded, so the ID was deleted, and the documentation forbids its reuse.

**Test.** `reports/old_disk_deletes_vm.py` in `test/knownbugs` shows it.
