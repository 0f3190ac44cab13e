# After a restore, the early removal of a control node leaves VMs on their former hosts

**Found by** the independent test of the control plane. It is open for a node that is younger than the backup or still a member. A host's only proof of a migration since the backup can be a placement that this node has signed, and the removal voids that signature.

| Option, none built | Flaw |
| --- | --- |
| Accept a removed node's placements until the hosts have reported. | A removal may mean that its key is stolen, and the thief could then move any VM to a host of its own. |
| Refuse the removal until the hosts have reported, as for the backup's former members. | Removing a running member with `--force` is the answer to a stolen key, and one dead host would block it. A node that is younger than the backup has no record, so the refusal would cover every unknown name, hosts and gateways too. |
| Let the current members sign the hosts' placements again. | That is what the hosts' reports do, and they are what is missing. |

The first two would keep a stolen key valid to avoid an unreachable VM, which `ovgate vm place` repairs.
