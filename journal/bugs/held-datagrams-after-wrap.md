# Held datagrams replaced bytes 4 GiB later

**Found by** the independent test of streams. After a download of 4 GiB and a migration back to the first host, the next file began with 4,000 bytes of the previous one.

**Cause.** A gateway holds the packets of a host that is not in the VM's chain, in case it has missed a migration. It also held late duplicates from a former host, without a limit on their age, and gave them to TCP when the VM returned there.

**Fix.** A packet of an earlier epoch is not held, and each new location discards the VM's packets of earlier epochs. An age limit was rejected, because 4 GiB can pass in seconds. The other stores of packets have no such fault: the agent's copies go with the first ACK that covers them, and its buffer for an arriving VM exists only during that pause.

**Cost.** None known.

**Test.** `loop.TestHeldDatagramsDoNotOutlastTheirEpoch`.
