# The store dialed its members through HTTPS_PROXY

**Found by** the independent test that followed other projects' bug reports.

**Symptom.** With `HTTPS_PROXY` set and the members missing from `NO_PROXY`, the store did not form.

**Cause.** etcd's transport uses the environment's proxy.

**Fix.** The transports of Raft and of the recovery protocol dial directly. [The fix for outages](store-connections.md) describes how they are reached. Members can no longer be connected through a proxy.

**Test.** `TestMembersIgnoreTheProxy`.
