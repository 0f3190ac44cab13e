# A domain that was imported again stayed unreachable for 5 minutes

**Found by** the independent test of hosts.

**Symptom.** `vm delete` and then `vm import` without the `host` column, which is how a VM is renamed.

**Cause.** Nothing tells a host of a deletion, and a followed domain was reported only every 5 minutes.

**Fix.** The control nodes already list each host's VMs to it every 2 s. A followed domain that two of those rounds leave out is reported again.

**Cost.** One report every 4 s for a followed domain that the directory does not have on its host.

**Test.** `TestLibvirtInterruptions/import_without_a_host` in `test/qemu`.
