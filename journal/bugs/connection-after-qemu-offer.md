# A QEMU guest kept a dead gateway's connection that was opened after the offer

**Found by** the independent test of hosts.

**Symptom.** An idle session was opened between `offer` and the migration, and its gateway died just before the guest moved. The guest's socket stayed open.

**Cause.** The destination had only the connections of the offer. For a domain it had those of up to a second before the stop.

**Fix.** The source sends its list when the guest stops, or at the process's exit if it has missed that. The destination also takes it after the guest's first frame, and starts a round of resets if it has anything new.

**What remains.** A source whose agent is down sends nothing. A destination without `--libvirt` needs this version to read the list.

**Cost.** The list crosses the tunnel three times for each stop of an offered guest, at 40 connections in a datagram.

**Test.** `TestUnusualRuns/connection_after_the_offer` in `test/qemu`.
