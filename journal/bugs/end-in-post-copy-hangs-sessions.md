# A domain that ends during post-copy leaves its sessions hanging

**Found by** the independent test of the connectors.

**Symptom.** After `virsh destroy` on the destination of a post-copy migration, the sessions stay open for 5 minutes, the VM is `unknown`, and a dial gets `ingress_unavailable`.

**Cause.** A host that still has its received offer waits after an exit, since the source continues a guest whose destination has failed. A destination keeps that offer throughout post-copy, when the source can no longer continue.

**Fix.** The follower's file records that the guest runs in post-copy, and an exit in that phase stops the VM. [The leftover copy](leftover-source-ends-a-running-vm.md) uses the same field.

**Test.** `TestLastStatusDecidesAboutADestroyedDomain`.
