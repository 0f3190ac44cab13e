# A slow or dead name server stopped dials and resets

**Found by** the independent tests of users' reports and of the clients.

**Symptom.** With a silent first name server, a client reached no broker, a broker offered no gateway that advertises a name, and a lost gateway's session was reset after 11 to 17 s or never. A resolver that took 250 ms hid a change of the client's address. A round trip of 1.4 s failed every dial.

**Cause.** Each lookup ended with its dial, after 180 ms to 4 s, and the resolver tries its second server after 5 s. No address was kept. A broker request's three round trips had the 4 s of a handshake's two, and the attempt's 7 s covered all six.

**Fix.** `internal/net/resolver` runs lookups apart from their dials, and keeps a name's addresses while lookups fail. Clients, brokers, gateways and agents dial through it. Two lookups of 5 s in turn would still use up the default connect timeout, so on Linux a second lookup skips the first server after 1 s; only its success counts. The client resolves its witnesses when it learns them. A datagram query whose dial is slow is sent late, also with a caller's dialer. A broker request has 6 s, and `Dial` omits it from the attempt's 7 s.

**Cost.** One lookup for each named witness in each client process. A changed address can take 5 s to be used. A round trip of 2 s or more [still failed](long-round-trip.md), and the store's members do not use the cache.

**Tests.** `failures.TestNameServerFaults`, `resolver.TestDialOutlastsNameServerFaults`, `client.TestSlowLookupDoesNotPreventDatagramQueries` and `client.TestDialOnASlowPath`.
