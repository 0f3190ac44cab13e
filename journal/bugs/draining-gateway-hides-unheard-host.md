# `status` has no problem while only a draining gateway hears a host

**Found by** the independent test of the operator's tools. Every dial to that host's VMs failed.

**Cause.** `status` compared the number of all processes that hear a host with the number of ready ones.

**Fix.** `ListHosts` also states how many of those are not ready, and `status` subtracts them.

**Test.** `TestDrainingGatewayHidesNoUnheardHost`.
