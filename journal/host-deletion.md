# A host deletes only a VM whose record it holds

## Problem

The destination of a QEMU migration announces nothing until its guest runs. So a source that is told to delete the VM cannot learn from the gateways or the directory whether the guest has ended or waits elsewhere. It asked the destination, which searched its processes for `-incoming` and the guest's MAC address.

That was wrong in both directions. A source that had lost its files had nobody to ask, and deleted a living VM. A destination with another guest of the same MAC address blocked a correct deletion. Likewise, a domain that had arrived and ended while its agent was down stayed listed as `running` or `paused`. All three took missing evidence for a state.

## Decision

A deletion needs the host's own record without an outstanding offer. The record of a QEMU process therefore stays after its exit, until the VM is deleted or has another owner. `withdraw` ends an offer, also after the exit. Without a record, only the control plane deletes. A VM that its host disowns is listed as `unknown`.

The deletion's query, the search of processes and the table's flag for an excluded destination are deleted. The query itself remains for requested grants.

## Options for the hypervisor's API

A hypervisor that destroys a VM during the agent's restart calls `Delete` without `Attach`, and that agent has no process record. The same call serves QEMU, so it cannot be exempt.

| Option | Result |
| --- | --- |
| Refuse it | Breaks a documented call, and the sessions wait for the control plane's deletion. |
| Take `expected_epoch` as the hypervisor's record | No new state, but the argument is optional, and existing callers omit it. |
| Take any entry of the state file | A QEMU source that has lost only its process records still has one, which is the original fault. |
| A flag in the state file for VMs that the API has connected | Chosen. It costs one queued append for each attachment, and its loss only causes a refusal. |

The refusal without a record is `not_found`, which hypervisors already handle by going on to the control plane.

## What remains

- An unseen end cannot be listed as `stopped`, since libvirt describes a leftover definition identically.
- `attach` after the loss of the files makes a new record without the offer. It states that the guest is here, so a deletion then succeeds.
- An old disk whose record predates the offer allows a deletion if the source had not announced the pause. The first version allowed it after an announced pause too, which the query had refused. The pause names another host at an epoch that the record has neither used nor reserved, so it is refused without a query.
- Hosts report only what they lack, so `unknown` outlasts a new attachment by up to three rounds of the inventory, 6 s.
