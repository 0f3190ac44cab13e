# etcd still sent requests to a revoked key

**Found by** CI, in which `TestRaftSendsNoRequestToARevokedKey` failed once, and by the search for the same mistake.

**How it showed.** A server with a revoked member's key received `GET /version`. While another member started, it also received that member's requests for Raft streams, on which it could have sent Raft messages.

**Cause.** etcd has a third transport, for versions, leases and hashes, which had neither the revocation check nor our dialer. The leader uses it every 4 s, and the test looked only at the first six connections, which mostly were Raft's. Besides, `NewServer` dials at once, and the transports were replaced only after the verification of the database, which takes seconds for a large store. Those streams also bypassed the fence.

**Fix.** All three transports are configured, before the verification. Until then they expect a server name that no certificate has. The earlier restart alone would have left a race with the first handshake.

**Test.** `store.TestRaftSendsNoRequestToARevokedKey` now watches for 10 s, and failed in five runs of five without the fix. `TestStartingMemberSendsNoRequestToARevokedKey` shows the start.
