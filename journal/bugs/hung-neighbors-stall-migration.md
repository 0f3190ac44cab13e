# Hung domains stalled another domain's arrival

**Found by** the independent test of hosts.

**Symptom.** Five QEMU processes on a host hung, each with another client's call outstanding. After a gateway had started, a domain that migrated there stalled for 26 s.

**Cause.** The agent renewed every offer, and first read each domain's job. That call waits 30 s for the domain's monitor, and libvirtd serves five calls of a client at a time.

**Fix.** The agent first reads the monitor's state, which does not wait, and renews the offer later if that is occupied. The stall is 0.1 s.

**Rejected.** A connection for each domain would fill libvirtd's pool of workers instead.

**Second fix.** A call still waited if the monitor became occupied between the two, or if the hung domain was itself a paused arrival. The calls that can wait have a socket of their own, and an arrival with another host's offer is followed without one. A limit of three such calls on the shared socket was tried first. Its independent test showed that three hung outgoing migrations then stopped every offer. Reading the monitor's state before an arrival's first write was undone too: it reports the age of the whole migration, so the write came 250 ms later and lost the race against the next migration in `TestLibvirt`.

**Cost.** One more call for each renewal. While five calls wait, no offer is written.

**Test.** `TestHungNeighbors` in `test/qemu`; `TestHungDomainsLeaveCallsForAnArrival` in `internal/host/hypervisor/libvirt`.
