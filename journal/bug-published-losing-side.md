# Published clients hung when their gateway lost a partition

**Found by** the independent test of histories under faults.

**How it showed.** With both gateways cut off from the control nodes and hosts, the fleet listed them as dead, and their published clients had no reset after 30 s.

**Cause.** A gateway that hears any peer does not end itself. It only withholds heartbeats, which a published client does not have. Its backups were on the same side, and never learned the verdict.

**Fix.** Once the nodes that it has not heard for 4 s could form a quorum, a gateway resets the published sessions whose host it does not hear either. Sessions with a host on its own side continue, as do all brokered ones. Ending the incarnation would have ended those as well.

**A regression.** The first version timed only the suspicion. With other nodes down, it reset a session as soon as its host was unheard, after 2.5 s. The host now gets 4.25 s, which `loop.TestHostGetsItsOwnTimeoutDuringASuspicion` checks.

**Cost.** The gateway cannot tell a partition from the failure of all those nodes. If a whole quorum and a session's host are silent for 4 s, that published session is now reset instead of waiting. Neither the control nodes alone nor the hosts alone are a quorum.

**Tests.** `published.TestLosingSideResetsClientsOfUnheardHosts`. `TestSessionsOutlastTheLossOfControlNodesAndTheirHost` checks the other side of the rule.
