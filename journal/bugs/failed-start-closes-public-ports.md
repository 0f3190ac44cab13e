# A gateway in a restart loop closed the other's public ports

**Found by** the independent test of access.

**How it showed.** A gateway without `CAP_NET_RAW` was started once a second. The only other public gateway refused every connection meanwhile, and each start took an ingress address.

**Cause.** The gateway registered before it set up its public address, and exited without a verdict. For 3 s each registration counted as a live backup that did not answer.

**Fix.** It checks both capabilities and the interface before it registers. After a later error in its setup it issues its own verdict. A link that is down is no longer an error at the start: the gateway runs, and listens once the link is up.

**Cost.** None. A process that is killed after each registration still has the old effect, since nobody can tell it from one that is cut off.

**Test.** `published.TestGatewayWithoutCapabilitiesDoesNotRegister`.
