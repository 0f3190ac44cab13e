# A guest with SYN cookies read one request several times

**Found by** the independent test of streams. A server read a request and closed with a RST while its host's packets to the gateway were lost for 3 s. It got five connections, each with the request.

**Cause.** Each retransmission still matched the SYN cookie, and the listener created a new socket for it. The gateway cannot stop retransmitting, because a full accept queue is just as silent.

**Fix.** The agent remembers a socket's RST for at least two minutes, the lifetime of a cookie. It answers the gateway's later segments with a RST instead of delivering them, until a SYN begins a new connection.

**Cost.** One map entry for each aborted connection, for up to 150 s.

**After a move.** The first fix kept that record in one agent's memory, so a migration or a restart repeated the request. It also let a half-closed session end with success after a lost RST. The record is now part of the encoded connections, and so of handoffs, libvirt's lists and the state file. An older agent reads it as an entry that its next sweep removes. A file or a list can be older than the present connection on the same ports, so a decoded record rejects only segments with the aborted connection's numbers.

An encoding has the newest 2,048 records of each gateway, or 36 KiB. Without that bound, a server that aborts every connection would put megabytes into its blackout. A lost RST is among the newest, since a gateway that opens further connections also gets its repetition.

**Still open.** No record exists if the agent is down at the RST, and a QEMU guest can abort after the last list that reaches its destination. The gateway must have missed the request's ACK too. It cannot close that gap itself: a probe gets the same RST from a listener that has never created the socket.

**Tests.** `datapath.TestRetransmissionDoesNotReachAGuestThatHasAborted`, `datapath.TestAbortOutlastsARestartOfTheAgent`, `conntrack.TestDecodedAbortRejectsOnlyItsOwnConnection` and `failures.TestRequestDoesNotMatchASYNCookieAfterAMigration`.
