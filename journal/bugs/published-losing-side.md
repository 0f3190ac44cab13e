# Published clients hung when their gateway lost a partition

**Found by** the independent test of histories under faults.

**How it showed.** With both gateways cut off from the control nodes and hosts, the fleet listed them as dead, and their published clients had no reset after 30 s.

**Cause.** A gateway that hears any peer does not end itself. It only withholds heartbeats, which a published client does not have. Its backups were on the same side, and never learned the verdict.

**Fix.** Once the nodes that it has not heard for 4 s could form a quorum, a gateway resets the published sessions whose host it does not hear either. Sessions with a host on its own side continue, as do all brokered ones. Ending the incarnation would have ended those as well.

**A regression.** The first version timed only the suspicion. With other nodes down, it reset a session as soon as its host was unheard, after 2.5 s. The host now gets 4.25 s, which `loop.TestHostGetsItsOwnTimeoutDuringASuspicion` checks.

**A second regression.** While enough other nodes were down, any host outage of 4 s reset the published sessions that 4926c63 had kept. A partition silences its whole winning side at once, so the rule now counts only the nodes that fell silent in the last 8 s.

**Conflict.** A gateway gets the same packets whether a quorum and a session's host are cut off, or that quorum crashes as the host freezes. The first is promised a reset in 5 s, the second a wait of 5 min. Only if they fall silent together does the reset win, since a partition is then the simpler cause. Otherwise the session waits, also in a partition that grows step by step. Asking the host's kernel would not tell the two apart: a firewall that blocks only the cluster's ports lets it answer.

**New clients** have the same conflict. The losing side must refuse them, while the survivors of a crash must serve them, and both hear the same nodes. A refusal would close every published service until the crashed nodes return, and an admission only risks a reset at the partition's end. So the gateway admits them.

**Tests.** `published.TestLosingSideResetsClientsOfUnheardHosts`. `TestSessionsOutlastTheLossOfControlNodesAndTheirHost` and `TestSessionOutlastsItsSilentHostWhileOtherNodesAreDown` check the other side of the rule.
