# A member whose disk hangs counts as running, and the others stop or cannot start

**Found by** the independent test of the operator's tools, with `strace` delaying the member's syncs:

- After `ca add`, both healthy members of three closed their stores, and could not open them again.
- `node remove --force` revoked one of the two healthy members, which left no quorum.
- With five members, a restarted one tried for ever to copy the former leader, which still answered `leading`.

**Cause.** A TLS handshake, a status and etcd's probe all succeed while the Raft loop is blocked. That loop is also what would clear the leader's role.

**Fix.** A member counts only with a commit during the request. A leader commits before it answers `leading`. The removal and the change of the CA file ask each member for that with a query parameter, which 0.2.0 ignores, so a mixed cluster behaves as before.

The change of the CA file has two exceptions, since the new file may be the repair: a peer with which TLS fails, and a member that itself commits nothing for 10 s. Without the second, two of five members with an outdated file would wait for each other.

**Cost.** Two more empty writes for each start beside a leader.

**Tests.** `TestMemberThatCommitsNothingIsNotRunning`, `TestStartCopiesNoLeaderThatCommitsNothing`, `TestChangedCAFileEndsNoStoreBesideAMemberThatCommitsNothing`.
