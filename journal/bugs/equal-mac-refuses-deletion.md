# Another guest's MAC address refuses a deletion

**Found by** the independent test of the hosts, by reading [an unreleased fix](deletion-on-the-source.md).

**Symptom.** After an unused offer, `ovgated host delete` fails while the destination has an unattached QEMU process for another guest with the same MAC address.

**Cause.** The destination recognizes a process without a file by `-incoming` and that address.

**Not fixed.** Such a process states neither a tenant nor a VM ID. Without the search, the deletion ends a living VM whose destination has lost its files, which is worse than a refusal.

**Test.** `hosts/deletion_refused_for_equal_mac.py` in `test/knownbugs`.

**Later.** The rule in [host-deletion.md](../host-deletion.md) replaced this entry's remaining case and its reproduction.
