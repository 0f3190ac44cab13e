# Sessions reached the next VM on a reused TAP device

**Found by** the independent test of hosts, and the test that followed reports about similar systems.

**Symptom.** A guest's interface was unplugged, another tenant's VM got a device with the same name or the same persistent device, and the agent restarted. A shell to the first VM then opened in the second.

**Cause.** A follower's file proved the identity of the process, but named the device by name or index. Both outlive the process's hold on the device.

**Fix.** A device is connected only while `/proc/PID/fdinfo` shows that the process holds it. One reconciliation applies that rule at a restart, at a repeated command, at a change of a domain's interfaces, when another VM asks for the device, and every 250 ms. A frame activates a VM only under the same rule. A process that holds none of its devices is still followed, so it blocks a reboot and gets its device back after a replug.

Pinning the MAC address was no option, since a guest may change it. Link notifications cannot replace the poll: the kernel delays the carrier change of a persistent device by up to 1 s.

**Cost.** The agent needs `CAP_SYS_PTRACE`, or else uses [weaker evidence](agent-needs-more-capabilities.md). It reads `/proc` four times a second for each device.

**Test.** `TestReusedDevice` in `test/qemu`. Every agent of that package runs with the capabilities that it reads from the packaged unit.
