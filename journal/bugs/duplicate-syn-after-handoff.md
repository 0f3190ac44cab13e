# A duplicate SYN broke a half-closed session after an aborted migration

**Found by** the independent test of streams, under random load. A reply of 3 MB stopped after 1 MB behind a guest's firewall, and was reset behind DNAT.

**Cause.** Netfilter takes a late SYN on a half-closed connection for a new one, so the agent drops it. It knew that SYN by its sequence number, which a handoff and the state file omit.

**Fix.** Without that number, a SYN of the same incarnation is old if the connection is half-closed and the SYN lies before the gateway's last sequence number. Adding the number to the record was rejected, because older agents could not read it.

**Cost.** None known. An agent that has restarted may not know of the half-close, and then still delivers the SYN.

**Test.** `failures.TestLateDuplicateSYNKeepsHalfClosedSessionBehindStatefulFirewall`, which now also aborts a migration.
