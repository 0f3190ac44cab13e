# `ca retire` revokes a renewed gateway that is cut off from the control nodes

**Found by** a review of the retirement. The gateway had its new certificate, and its sessions were reset 15 s after `ca retire`.

**Cause.** A control node learned a gateway's certificate only from the TLS connection of its reports.

**Fix.** A gateway without contact to the control plane, whose certificate is not that of its registration, signs its incarnation every second and sends that to eight nodes that it hears. They pass it to the control nodes. The certificate alone would prove nothing, because another machine can be enrolled under the name of a compromised one.

Sparing every silent gateway was rejected: a compromised one would only have to stay silent. For the same reason, a gateway that no path connects to a control node is still revoked.

**Test.** `controlplane.TestRenewedGatewayKeepsItsSessionsWithoutTheControlPlane`, in its case `early partition`, which was an expected failure.
