# A migration truncated a download that its guest had closed

**Found by** the independent tests of streams and of users' reports.

**Symptom.** A server wrote its response and closed. The client read slowly. A migration or a host's cut over 60 s later reset the client, after 682,016 of 2,000,000 bytes.

**Cause.** Linux forgets a closed socket after 60 s, and answers the resume's ACK with a RST. The session took that for an abort, and discarded its backlog after 10 s. A late FIN of the client drew the same RST, and `vm_gone` and `host_timeout` also discarded a complete download.

**Fix.** After the guest's FIN, the guest's loss leads to `Flushing`, which has no time limit for a reachable client. The client's FIN then means success. Undeliverable bytes of the client, `vm_gone` and `host_timeout` are reported after the whole download. Only a client whose writes may be blocked, with a quarter of its window undeliverable, is reset after 10 s without reading, since it might never read. Omitting the resume's ACK was rejected, because it leaves the late FIN.

**Cost.** A guest's RST after its FIN reaches the client only when that writes. Such a session has no guest leg, so the VM's deletion no longer ends it.

**Tests.** `session.TestScripts`, `scenarios.TestCompleteStreamsArrive`.
