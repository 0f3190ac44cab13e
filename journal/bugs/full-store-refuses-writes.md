# Tenants filled the store, which then refused all writes permanently

**Found by** the independent tests of the store and of access control.

**Symptom.** Four tenants that rewrote large services within their request rate caused `database space exceeded` after 103 s. No write succeeded afterwards, even after a restart.

**Cause.** Requests and records had limits, but written bytes had none, and the store keeps two minutes of history. etcd's alarm is stored, and nothing cleared it. Clearing alone would not do: etcd compares the file's size, which never shrinks.

**Fix.** etcd's quota is off, and members clear stored alarms through Raft. Deleting them locally would let old and new members apply the same entry differently. The writer limits each tenant to 256 KiB/s with a burst of 16 MiB, and to 1/32 of that above 1 GiB in use. Above 2 GiB it refuses tenants' records and new VMs, but no deletion and no node's write.

**Cost.** A tenant that rewrites a service of 1,024 backends more than four times a second gets `resource_exhausted` once its burst is used. An external etcd has only the rate limit, since its size is not known.

**Tests.** `TestStoredSpaceAlarmIsCleared` and `internal/control/mirror/budget_test.go`.
