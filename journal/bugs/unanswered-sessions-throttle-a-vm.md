# Unanswered sessions throttled a VM's other downloads

**Found by** the independent test of streams.

**Symptom.** A guest's firewall began to drop a port on which 1,000 sessions then sent a request. A download from another port ran at 7 kB/s.

**Cause.** Their retransmissions filled the VM's window. Data leaves the window once the guest has answered later data, but only a tail loss probe checked that, and a connection sends none after its first timeout.

**Fix.** A connection that has timed out leaves the window once the guest has promptly answered something that was sent later than the lost data. The same download then ran at 180 MB/s (one run).

**Rejected.** Exempting every retransmission after a timeout, which would flood a guest that is only slow.

**Cost.** 8 bytes for each connection.

**Test.** `TestRetransmissionsThatAGuestIgnoresDoNotOccupyItsWindow`.
