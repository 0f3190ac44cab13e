# At its descriptor limit, `forward` could neither reattach nor learn of its gateway's loss

**Found by** the independent tests of the limits and of the clients.

**Symptom.** With 1,024 descriptors and more connections than fit, 470 to 493 of 503 sessions still hung 40 s after a new address. After the loss of the gateway's machine, all hung for 29 s or more.

**Cause.** Queries and reattachments need new sockets, and the accept loop took each descriptor that became free.

**Fix.** All ports share a count of sessions, at two descriptors each, that leaves an eighth of the limit free, and at least 64. A detached session keeps its slot, so a new one cannot take its descriptor. In one run each, 446 sessions continued within 1.7 s of a new address, and ended within 3.5 s of the machine's loss.

**Rejected.** Three descriptors for each session would let all replace their connections at once, but allow only 320 sessions. A reattachment frees the previous socket, so the reserve is used again.

**Cost.** A limit of 1,024 allows 446 sessions instead of about 505.

**Left.** A program that uses the Go library must keep its own reserve. Inherited descriptors come out of the reserve.

**Test.** `relay.TestNewSessionsLeaveDescriptorsForRecovery`.
