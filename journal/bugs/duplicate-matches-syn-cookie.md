# A duplicated datagram matched a SYN cookie

**Found by** the independent tests of stream ends and of fault histories.

**How it showed.** With `tcp_syncookies=2` and a network that repeats each datagram after 500 ms, the guest read a request twice.

**Cause.** The duplicate of the SYN cleared the agent's record of an abort, and an orderly close left no record.

**Fix.** The record has the SYN's sequence number, and only another SYN clears it. On a closed connection the agent drops a first segment whose acknowledgment number is older than the gateway's last one.

**Failed attempt.** The first version still repeated the request after an orderly close: the gateway's RST for a duplicate of the SYN-ACK made the agent forget the SYN's number. The second still repeated 3 of 25: the guest's RST for a duplicate ACK deleted the closed entry. The third repeated about 1 of 50, because only the first segment of a connection in a batch was checked.

**Rejected.** Dropping every first segment of a closed connection would block a retransmission whose ACK was lost.

**Second fix.** The independent test of fault histories still had 10 of 10 requests repeated after a client's reset, and after an orderly close and a migration: the entry held the numbers, and did not outlast either. Each SYN now begins a record in the table of aborts, which lasts as long as a cookie and is part of handoffs and the state file. It replaces the rule for closed entries.

**Cost.** One map entry for each connection for up to 150 s, one more lookup for each packet, and 36 more bytes in the state file.

**Left.** A handoff has the newest 2,048 records of each gateway. After a gateway's RST, a duplicate of the bare handshake ACK still passes, because a tickle can have the same numbers. It can open a socket, which gets no data.

**Tests.** `datapath.TestDuplicatesOfAnEndedConnectionDoNotReachTheListener` and `datapath.TestDuplicateRequestDoesNotReachTheListenerOnAnyHost`.
