# A passed TAP descriptor gave the next VM the previous VM's frames

**Found by** reading the rule that [a device belongs to one VM](../tap-devices.md).

**Symptom.** An orchestrator keeps the descriptor that it has given to QEMU, and passes it to the next VM. That VM reads the session packets which the first one had left unread.

**Cause.** The queue belongs to the open file, and a transient device lasts as long as that.

**Fix.** The wrong guess was that only a holder can empty the queue. A change of `txqueuelen` resizes it, and frees the frames beyond the new length. When a process has closed a transient device that still exists, the agent disconnects it, and sets the length to 0 and back. Both requests are in one write to a netlink socket, so a crash between them cannot leave a device that drops everything. An ordinary device has ended by then, and costs one lookup.

| Option | Result |
| --- | --- |
| Refuse a device index that has served another VM | The next QEMU reads the queue whether or not the agent attaches it. |
| Also empty persistent devices | The kernel does that at their last close, so frames in the queue are usually the next VM's own. |
| Empty the queues of exited processes when the agent starts | The device may have served its next VM for hours by then. |

**What remains.** The next VM may read before the agent acts, and always does if the agent is down. The API's ports are not covered: there the agent itself holds the descriptor.

**Tests.** `qemu.TestKeptDescriptorHasNoFramesOfAnExitedGuest` failed in 5 of 5 runs without the fix. `redirect.TestDiscardQueuedFrames` checks the kernel's part, and `qemu.TestKnownBugKeptDescriptorHasFramesWhileTheAgentIsDown` shows what remains.
