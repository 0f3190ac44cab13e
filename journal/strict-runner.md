# A runner that fails a broken product

## Problem

Six deliberate defects were built into fc94469, and its runner passed each of them or reported a count of 0. All had one cause: the checker judged only the samples that it got. A product that hangs, refuses or is slow in the right place produces no sample, and so broke no limit.

## Rules, and what each one finds

The last column is the runner of d3b6ec4 on fc94469 with that defect compiled in. The machine was shared and often saturated, so it gives only the violation that the defect causes. The unchanged product passed the small storm in a quiet moment, and failed it beside three other runs at a load average of 340.

| Defect | Before | Rule | After |
| --- | --- | --- | --- |
| Sessions hang after a migration, and their gateway is killed 20 s later | Pass, maximum 5 ms | An undelivered frame counts until the fault | Stall of 27.4 s |
| The broker refuses everything for 24 s | Pass | 95% must be open; a limit needs a sample | 0 of 1,500 open; no sample |
| Agents refuse to migrate busy VMs | Pass | A failed migration is a violation | 10 failed |
| Control nodes need 20 s to restart | Reconnect of 2.8 s | The outage ends after `duration_s` | 23.6 s |
| A gateway reaches no VM | Count of 0 | An accepted attempt that fails had no coverage | 469 |
| A host delivers by address | `smoke.yaml` passes | None | Found only with packets in flight, see below |

While reading the reconnect rule we found another hole: any later outage excused all the time that a client had waited before it. That wait now has to keep the limit too.

## Who says that a gateway accepted an attempt

| Option | Why not |
| --- | --- |
| The client's error code | `ingress_unavailable` with `host_unreachable` is both a refusal and a failure after the accept. A published client sees only a reset. |
| The time from the ticket to the error | A saturated client makes a refusal look slow, and a false count breaks a promise |
| A new field in the protocol | It changes the product for its test, and published sessions have no protocol |
| **The gateways' audit records** | In use |

The checker removes the records of the sessions that opened, and joins the rest to the clients' connections by client endpoint, tenant and target. The endpoint alone is not enough: by estimate, a stampede has about one false match in a run. This also counts an assignment that failed at one gateway and was rescued by the next offer. A run without any audit record fails, so that a changed log format or level cannot disable the count.

## Defects as tests

The independent check builds altered programs by replacing source text. That breaks whenever the code moves, and the event loop and the agent were being rewritten. These defects instead act at the daemons' boundaries, through `node.Hooks`: a filter on tunnel datagrams, a wrapper of the agent's API, a late start, and an unscheduled drain. One 23 s workload passes without a defect and must name the right violation for each. With the old rules, five of the six passed.

**Delivery by address is a property of the workload.** In `smoke.yaml` a gateway resets a deleted VM's sessions long before the address is reused, so no packet is left to misdeliver, and no rule can see the missing check. The test's workload delays packets by 400 ms around the reuse.

## Clock allowance

Across machines, an EOF could precede its FIN by the sum of both clocks' error bounds, which grows without limit under load. It is now at most 10 ms, and the report counts its uses.

## `down` failed with EBUSY

The first `ip netns add` after a boot binds `/run/netns` to itself recursively. That copied the mounts of existing VMs and hid the originals, which could then be neither unmounted nor unlinked. The simulator now makes that mount first, under the lock that iproute2 takes. A private directory would also have worked, but `ip netns exec` would no longer find a VM.
