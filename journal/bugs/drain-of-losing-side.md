# A drain did not hold on a partition's losing side

**Found by** the independent check of clients' histories.

**Symptoms.** A gateway and its VM's host were cut off, and the other side issued a verdict. `gateway drain` returned while the gateway still admitted published sessions, `--wait` reported no sessions while one echoed, `session list` omitted it without a warning, and after the quarantine another gateway leased its address.

**Cause.** A stored verdict counted as proof that the process had stopped. But it relays for every host that has not learned the verdict.

**Fix.** A dead incarnation counts as stopped once it has retired, a successor has bound its endpoint, or every host with a VM has returned the verdict to a control node. The store records that. Until then the quarantine does not start, `--wait` waits, the session commands name the gateway as unreachable, and `drain` takes its 21 s, after which the gateway's feed is too old for it to admit anything.

**Rejected.**

- The confirmation of all hosts: a large fleet always has a dead one, so every crash would hold an address for good.
- A refused connection to the gateway as proof: a firewall that rejects looks the same.
- Ending a gateway that may have a verdict: the unheard nodes may just be down, and its sessions must then continue.

**Cost.** If a gateway is lost while a host with VMs is down, its address and `--wait` are held until the gateway or the host returns, or the host is removed. Each lost process costs one more store write. Control nodes of earlier versions still start the quarantine at the verdict.

**Tests.** `TestDrainWaitsForALosingSide` and `TestDeadHostsDelayNoQuarantineWithoutCause`.
