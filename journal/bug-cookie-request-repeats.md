# A guest with SYN cookies read one request several times

**Found by** the independent test of streams. A server read a request and closed with a RST while its host's packets to the gateway were lost for 3 s. It got five connections, each with the request.

**Cause.** Each retransmission still matched the SYN cookie, and the listener created a new socket for it. The gateway cannot stop retransmitting, because a full accept queue is just as silent.

**Fix.** The agent remembers a socket's RST for at least two minutes, the lifetime of a cookie. It answers the gateway's later segments with a RST instead of delivering them, until a SYN begins a new connection.

**Cost.** One map entry for each aborted connection, for up to 150 s.

**Still open.** A handoff and the state file do not carry that record. A request can repeat if the RST is lost, and the VM migrates or the agent restarts before the gateway has heard a repetition of it.

**Test.** `datapath.TestRetransmissionDoesNotReachAGuestThatHasAborted`.
