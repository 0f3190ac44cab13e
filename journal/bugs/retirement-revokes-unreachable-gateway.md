# `ca retire` revokes a renewed gateway that is cut off

**Found by** the independent test of the operator's tools, as a cost of [an unreleased fix](retired-ca-stays-trusted.md).

**Symptom.** A gateway has its new credentials, but no route to the control nodes from before `ca activate` until 15 s after `ca retire`. Its sessions are reset. The released version keeps them.

**Cause.** To the control nodes, it equals a gateway that has only a certificate of the first CA.

**Not fixed.** Revoking only gateways that have shown the first certificate after the activation would keep these sessions. But a gateway with a stolen certificate could then stay trusted by not reporting.

It was [fixed later](retirement-revokes-a-cut-off-gateway.md), and that page names the test.
