# At a VM's full replay budget, an active session lost its failover to sessions that did not read

**Found by** the independent test of transfers and failovers, as the remainder of an earlier fix.

**Cause.** A record that could not grow discarded its own oldest bytes. With 64 MiB in a few stopped downloads, every other session of the VM kept none.

**Fix.** The largest records lose 4 MiB of their oldest bytes together. Any lost byte can end a failover, so that costs the fewest sessions. The size of the step spreads the cost of sorting the records.

**Left.** The host's budget still trims the growing record. Another VM's table has its own lock, which the packet path does not take.

**Test.** `conntrack.TestFullReplayBudgetTrimsTheLargestRecord`.
