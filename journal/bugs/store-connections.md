# The store stayed down after an outage between its members

**Found by** the independent test of the store.

**Symptom.** After an outage of 30 s between the members, no session opened for another 26 s.

**Cause.** Raft connections waited for TCP's backed-off retransmission. etcd's read timeout for streams has no effect, because it sets `Dial` on a transport that has `DialContext`.

**Fix.** Both ends of every connection between members have a `TCP_USER_TIMEOUT` of 3 s and keepalives each second. Setting it on the listener alone would leave stream readers and pipeline requests waiting. etcd has no setting for its dialer, so the member reaches the transport by reflection. Every store test fails if an upgrade of etcd changes those fields.

**Cost.** A copy is repeated if its receiver reads nothing for 3 s. Idle connections send a keepalive each second.

**Test.** `TestStoreRecoversSoonAfterAnOutageBetweenMembers`.
