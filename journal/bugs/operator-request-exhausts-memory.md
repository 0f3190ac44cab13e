# An operator's request could exhaust a control node's memory

**Found by** a review of [request-limits.md](../request-limits.md).

**Symptom.** A request of 128 MiB can hold 67 million empty VMs, which decode to over 10 GB (computed).

**Cause.** Management requests were limited only in bytes.

**Fix.** The Protobuf and JSON codecs count list elements before they decode, and refuse more than 1,048,576. That is twice the largest import.

**Cost.** One more pass over each request.

**Test.** `TestAdminRequestHasALimitedNumberOfElements`.
