# A guest with SYN cookies read one request several times

**Found by** the independent test of streams. A server read a request and closed with a RST while its host's packets to the gateway were lost for 3 s. It got five connections, each with the request.

**Cause.** Each retransmission still matched the SYN cookie, and the listener created a new socket for it. The gateway cannot stop retransmitting, because a full accept queue is just as silent.

**Fix.** The agent remembers a socket's RST for at least two minutes, the lifetime of a cookie. It answers the gateway's later segments with a RST instead of delivering them, until a SYN begins a new connection.

**Cost.** One map entry for each aborted connection, for up to 150 s.

**After a move.** The first fix kept that record in one agent's memory, so a migration or a restart repeated the request. It also let a half-closed session end with success after a lost RST. The record is now part of the encoded connections, and so of handoffs, libvirt's lists and the state file. An older agent reads it as an entry that its next sweep removes. A file or a list can be older than the present connection on the same ports, so a decoded record rejects only segments with the aborted connection's numbers.

An encoding has the newest 2,048 records of each gateway, or 36 KiB. Without that bound, a server that aborts every connection would put megabytes into its blackout. A lost RST is among the newest, since a gateway that opens further connections also gets its repetition.

**Without the RST.** An agent that was down at the RST had no such record. It now also records that the guest has acknowledged the first segment, and [removes the first eight bytes](zeros-after-sequence-wrap.md) of later copies of that segment, so that they match no cookie. A socket answers with the ACK that the gateway has missed, and a listener with a RST. Dropping the copies would leave the gateway without either answer. A copy that lies wholly before the stream can be below netfilter's window. With Linux 6.1 under QEMU, the server read the request once instead of twice. That costs 36 bytes in the state file for each connection, and a lookup for each packet.

**Still open.** The record can be missing: with the state file, with a QEMU source's list, beyond the newest 2,048, or if the agent ends between the delivery and its write. And Linux 6.1 checks only the difference of the two numbers, so after an unread RST a later segment matches if both directions have carried as many bytes.

The gateway cannot close that gap for free. A probe gets the same RST from a listener that has never created the socket. So it would have to hold every request until the guest has confirmed the socket, which costs each session a round trip, and still leaves a duplicate.

**Tests.** `datapath.TestRetransmissionDoesNotReachAGuestThatHasAborted`, `datapath.TestAbortOutlastsARestartOfTheAgent`, `conntrack.TestDecodedAbortRejectsOnlyItsOwnConnection`, `datapath.TestAcknowledgedRequestMatchesNoCookieAgain` and `lost_abort_test.go` in `test/failures`. `datapath.TestKnownBugHandoffOmitsOldRecords` shows what remains.

**Since then,** [no payload has a cookie's numbers](../syn-cookies.md), and the agent changes no segment.
