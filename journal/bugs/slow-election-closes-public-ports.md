# An election of over 2 s closes the public ports

**Found by** the [measurement of the published settings' confirmation](../publication-authority.md). It is open.

A gateway admits no client 3 s after its last confirmation, so that `unpublish` holds. Until an election ends, the gateway cannot tell it from an outage, or from its control nodes' being a minority while the others unpublish. So it cannot admit.

It could drop SYNs for some seconds instead of closing, and their retransmissions would succeed after the election. That was not built. In a partition or an outage, a client would wait for those seconds instead of getting the RST that sends it to the next address, and the ports are promised to close after 3 s. A fix must therefore shorten the election, or the snapshot in the second form of this bug.
