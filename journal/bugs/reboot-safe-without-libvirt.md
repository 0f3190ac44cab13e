# A host with a running domain was "safe to reboot"

**Found by** the independent test of hosts.

**Symptom.** A domain arrived while the agent was down, and the agent returned while libvirtd was stopped. `wait-reboot-safe` succeeded, although the domain had an open session.

**Cause.** The agent counted only the VMs that it had attached.

**Fix.** With `--libvirt`, the host is safe only while the agent has libvirt's listing, and has read every domain as inactive since its last event. A process that the agent could not follow again after a restart counts too, and the directory counts the source of a paused VM.

**Cost.** The command waits while libvirtd is stopped, and for domains that are not imported. Two messages have the new field `domains_unknown`. The agent then also counts one more VM, which holds back an older control node.

**Test.** `TestLibvirtRuns/reboot_without_libvirt` in `test/qemu`.
