# A clock skew above a gateway's uptime made it refuse failovers

**Found by** the independent test of the operator's procedures.

**Symptom.** The node that issued a verdict was 120 s behind. No session failed over: "the session's gateway was declared dead 2m27s ago".

**Cause.** A verdict that seems older than a node is aged by its issuer's clock, since the node may have missed its start. That also applied if the node had heard the subject seconds before.

**Fix.** The verdict on a gateway that this node has heard is aged from its arrival.

**Limit.** A gateway that has started after the crash has only the issuer's clock. Without it, that gateway could revive a session whose revocation it has never had.

**Test.** `mesh.TestVerdictAgeIgnoresTheIssuersClockForAGatewayThatWasHeard`.
