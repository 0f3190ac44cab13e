# Concurrent session listings exhaust a control node's descriptors

**Found by** a review of the limit on the connections to one gateway. **Cause.** That limit is at least 8, so several dozen gateways exceed 1,024 descriptors together with the clients' share.

**Fix.** The connections to all gateways take at most an eighth of the descriptors, and further calls wait in order. With that limit, 16 gateways that do not answer can delay the calls to the others until their verdicts.

**Test.** `control.TestManyGatewaysHoldABoundedNumberOfDescriptors`.
