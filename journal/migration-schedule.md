# The migration schedule: a list or a state machine

**Problem.** The runner has to derive migrations, reboots and fault targets from a seed, and later
run them on several machines that do not command each other.

**Option 1: compute a list before the run.** Only reasoned about. Every machine would get the same
list, but the list assumes that each migration ends on time and where planned. It does not after
`old_host_loss`: a VM that is leaving the lost host survives only if its commit came first, which is
a race of a few milliseconds. A late resume would also start a chain hop or a reboot too early,
although the format defines both from the actual resume. And three choices need open sessions.

**Option 2 (chosen): a state machine that takes results as events** (`internal/sim/schedule`). It has
no I/O and no clock. Feeding it ideal results yields option 1's list, which is how its tests run:
100 seeds of `smoke.yaml` take 0.6 s, and a model of the fleet checks each action. Arrival times have
their own random stream, so they are the same in every run. The cost is that the choice of VMs
depends on the order of results, so a seed does not reproduce a run exactly.

**Arrival as announcement or as pause.** The format leaves it open. With the arrival as the
announcement, the evacuation slots are checked when the VM is chosen, and no precopy starts inside a
baseline phase. A phase loses one precopy time of pauses at its start. With ideal results the counts
stay above the workloads' minimums: `smoke.yaml` 65 and 74 (49 and 56), `storm.yaml` 267 and 1,590
(210 and 1,050), `failures.yaml` 64, 420, 335 and 96 (46, 256, 233 and 46).

**Too few VMs to delete.** `smoke.yaml` deletes 2 single-VM overlays, and its Zipf sizes give only 3.
With 20% of the VMs at weight 0 and a few migrating, chance alone would often leave too few. The
plan therefore pins a session on up to twice as many eligible VMs as the faults delete, and the
fault waits for a VM that is migrating.
