# A host that has read a domain's XML can take its packets

**Found by** the review of the journal and of the tests' exemptions. It is open. The options below are reasoned, not tried.

**Cause.** The offer in the metadata has a grant to a key, and that key. Gateways and the directory accept any enrolled host that completes it.

**Why it stays.** While the source's agent is down, only the XML identifies the destination, and sessions must survive that migration.

| Option | Result |
| --- | --- |
| The source countersigns only during an outgoing migration | It hides the list of connections. The key still works without the source. |
| Gateways accept the key only while its signer is silent | A source that is heard but cannot countersign strands the VM: it has lost its files, has an older agent, or cannot reach the destination. So does a gateway that catches up after the signer has returned. |
| The owner takes the VM back while its guest runs | The thief's next location ends that right. |
| The offer is encrypted to a key of the fleet | Every host has that key. |
