# Guests without a session stalled other tenants

**Found by** the independent test of access control.

**Symptom.** Two VMs sent TSO frames of no connection to an ingress address. Another tenant's echoes took 4 to 20 s, and a dial failed.

**Cause.** The agent tunneled such segments without a limit, 1,355 datagrams for a frame. A gateway's windows cover only its open connections, so they overflowed the loop's socket, where the kernel drops all tenants' packets alike.

**Fix.** Each VM has a token bucket of 1,024 datagrams and 200 a second for what no window covers: ICMP, and segments of an unknown or reset connection or far from the gateway's window. Each segment from a gateway, except a RST, returns one token. So an agent that has lost its connections learns them as fast as the gateways answer. With the fix, the slowest echo of the same test took 0.01 s (one run).

**The first version had two regressions**, found by the independent test of the fix. It counted a connection as closed once both FINs had been seen, so the retransmissions of 1,000 finished replies took 11 s after a cut. And an agent without its state file dropped a guest's RSTs beyond the burst, which nothing repeats, so 2,950 of 4,000 clients hung. Only the gateway's RST now closes a connection, and RSTs have their own bucket of 65,536 and 2,000 a second.

**Rejected.** Dropping all such segments: an agent without its state file needs them, and so does the reset of a connection that a gateway does not have. A fixed rate alone would be too low for 18,000 sessions after such a restart, or too high for a tenant with many VMs.

**Still open.** A guest that has a session can repeat segments inside that session's window without a limit. These limits in the agent were reasoned about, and not built:

- A limit on repeated sequence numbers leaves new ones. A window counts bytes, so 1 MiB admits a million valid segments of one byte.
- One token for each segment of the gateway would drop ordinary streams, since one ACK covers a whole batch. With more than one, a flood pays for itself: the gateway answers each segment beyond a gap, and each connection's data.
- A fixed rate must admit the largest VM, and a tenant can have many VMs.

Only the gateway knows that its socket overflows, and whose datagrams fill it. A fix needs a message with which it limits one VM's datagrams at the agent.

**Tests.** `TestOnlyOpenConnectionsMaySendWithoutLimit`, `TestResetsOfUnknownConnectionsAllPass` and `TestAnsweredSegmentsOfUnknownConnectionsAllPass`.

**Since then,** gateways [send that message](../guest-rate-limits.md).
