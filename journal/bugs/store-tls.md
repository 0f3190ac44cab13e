# The store's TLS ignored revocations and read half-written files

**Found by** the independent test of upgrades and the review of the journal.

**How it showed.** `ca add` beside a running revoked member closed the store on the other two, which then waited for it. A `node.pem` without its key kept another member from restarting. etcd's outgoing connections accepted a revoked key.

**Cause.** Any handshake counted as a running member. etcd reads the key files at each handshake, and has no setting that verifies a server.

**Fix.** The probe also checks revocation and expiry. The listener and etcd's transports take the node's last valid credentials, and the transports check the revocations in each handshake.

**Test.** `store.TestChangedCAFileEndsNoStoreBesideARevokedMember`, `TestMemberRestartsBesideOneWithHalfWrittenCredentials` and `TestRaftSendsNoRequestToARevokedKey`.
