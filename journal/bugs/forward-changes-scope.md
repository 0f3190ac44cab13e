# `forward` followed a name into another tenant or cluster

**Found by** the independent test of the clients, and by a reading of this journal. With an operator's token, a local port led to another tenant's VM once the first VM was deleted. After a login to another cluster, it led to that cluster's VM of the same name.

**Cause.** `forward` kept the tenant of its first token, which is empty for an operator and unknown if one request had failed. It took any new CA for a replacement.

**Fix.** The tenant of the first session counts too, and a concurrent first session in another tenant is reset before it carries a byte. While no tenant is known, a new token is used only after a broker has accepted or refused the old one. A new CA is used only if it shares a certificate with the old one, or follows from it by the cluster's signed replacements. Otherwise the command says so once, and stays with its first cluster and token.

**Not chosen.** Comparing the brokers' addresses fails for a cluster that is rebuilt under the same name.

**Later.** A tenant had no ID, so one that was deleted and created again counted as the same. [It has one now](../token-revocation.md#tenants).

**Tests.** `TestOperatorsForwardStaysInItsFirstTenant` and `TestForwardStaysInItsClusterAfterALogin` in `test/commands`.
