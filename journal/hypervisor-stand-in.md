# The hypervisor stand-in

These choices were reasoned about and tested for correctness. No alternative was built or timed.

## Keeping the product's delay out of the resume time

Stall counts from the pause time plus the blackout, or from the moment at which the guest's state is
restored if that is later. A sequential migration (prepare, pause the guest, pause at the agent, send state
and handoff together) would put the agents' latency before the restore, where it would be excused. So
the guest pauses on time even if the destination has not answered, and its state travels in parallel with the
agents' calls. Only the commit waits for both. `TestSlowAgentDelaysNeitherPauseNorRestore` checks this.

## Commit

The source commits as soon as the destination has restored the guest, and the destination waits out the
blackout. The alternative, a commit at the end of the blackout, would let the VM survive a destination that
fails during the blackout, but adds a message between the processes to every stall.

After the commit, only an explicit refusal lets the source resume. Asking a restarted destination was
rejected: it cannot know whether its predecessor ran the guest, and resuming the older copy would roll
TCP back. The VM is reported lost instead.

If the agent's answer to a pause is lost, the agent may have announced the next epoch. The source then
attaches the VM two epochs later, which is correct in both cases.

## Linux VMs

`vm exec` starts its program from the calling process, which enters the VM's namespace and cgroup by name.
The first plan was to ask the host process over a unix socket. But Go starts a process with vfork, which
blocks while the target cgroup is frozen and cannot be preempted. A garbage collection would then stop the
host process, which is the one that has to thaw the VM. It also leaves no server that runs commands.

A pause does not wait for the cgroup to report that it is frozen. A process inside `fsync` could delay that
without bound, and whatever it still sends stays in the TAP queue, which moves with the descriptor.
