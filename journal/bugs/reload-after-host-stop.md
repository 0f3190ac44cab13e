# A reload failed, and blamed the firewall, if a host had just stopped

**Found by** the independent test of published services.

**Symptom.** With a host stopped up to 2.5 s earlier, the reload failed after 20 s.

**Cause.** The new process waited for each host that had answered the old one at the offer.

**Fix.** While such a host is silent, the new process asks the old one for its capacity, whose answer lists the hosts that are silent there. That needs no new message, so it works with an old process of 0.2.0. A host that has left the mesh is skipped.

**Cost.** None. An old process that is overloaded or degraded lists no host, so that reload still fails.

**Test.** `TestUpgradeRightAfterAHostHasStopped` in `test/inplace`.
