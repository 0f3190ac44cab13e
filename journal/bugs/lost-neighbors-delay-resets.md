# Lost clients on the public segment delayed the resets of all others

**Found by** the independent test of the core.

**Symptom.** A gateway was lost together with two client machines of its segment. About half of 100 other clients had no RST after 5 s.

**Cause.** Packets that wait for an ARP reply count against the raw socket's send buffer for 3 s. The default buffer equals one neighbor's queue, so all further tickles and RSTs were dropped.

**Fix.** Raw sockets force a send buffer that exceeds the queues of a full neighbor table. That includes the socket that releases SYNs. In a user namespace, `net.core.wmem_max` still limits it.

**Test.** `TestLostNeighborsDelayNoOtherReset` in `test/published`.
