# A domain that arrives while the agent is down floods the bytes of a session from a former range

**Found by** the review of the TAP devices' isolation ([tap-devices.md](../tap-devices.md)). It was a known issue, by reading.

**Cause.** The destination's hook took the addresses from the offer's registrations and recent verdicts. A moved session keeps the address of a gateway that may have ended long before, and only the source's agent knows it.

**Fix.** The offer lists every prefix that its agent redirects, and is rewritten when those change. The hook drops them too.

**What remains.** A domain without an offer has only the ranges of the destination.

**Test.** `TestHookCoversTheGatewaysInTheOffer`.
