# `gateway drain --wait` does not return, and `status` reports an outage, at a control node without the gateways' reports

**Found by** the independent test of the operator's tools, after a member's replacement at a new address, and behind a cut link. One in three waits hung, and 10 of 18 `status` commands said that no gateway was ready.

**Cause.** A control node lists gateways from its own reports, and each answer made the client prefer that node for another second. A wait polls more often than that.

**Fix.** The answer states how many nodes its control node does not hear. The client then prefers another for its next call, and for a listing takes the most complete answer that it gets within 2 s. `status` names a control node that lacks reports which another has. The rule is in the transport, so it covers `drain --wait`, `wait-reboot-safe`, `status` and the listings at once.

**Cost.** While a gateway is silent and has no verdict, a listing of gateways or hosts asks every control node.

**Remains.** `gateway rebalance` at such a node leaves the unheard gateways out of its plan. This was read, not run.

**Tests.** `TestListingComesFromTheBrokerThatHearsMostGateways`, `TestControlNodeIsNamedOnlyForReportsThatAnotherOneGets`.
