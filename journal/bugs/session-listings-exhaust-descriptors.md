# Session listings exhausted a control node's descriptors

**Found by** the independent test of the operator's tools.

**Symptom.** A control node with 1,024 descriptors was cut off from 16 gateways. Members of 16 tenants sent 128 listings at once. The store failed with `too many open files`, and the process exited.

**Cause.** Each request opened one connection to each gateway, outside every connection limit. `http.Transport` also continues a dial after its request has ended, so each socket stayed until the kernel's timeout.

**Fix.** The connections to one gateway are limited to 1/256 of the descriptors, or 8 if that is more, and a dial ends after 5 s. The limit is for each gateway, so that a silent one delays no call to another. With the packaged unit's limit it is 4,096.

**Left.** The sum grows with the gateways, so it can still exceed what the other limits leave: with 1,024 descriptors and several dozen gateways, for example. The store still treats `EMFILE` as fatal.

**Test.** `TestUnreachableGatewayHoldsFewDescriptors`. The original scenario, which had failed in 5 of 5 runs, passed in 3 of 3.
