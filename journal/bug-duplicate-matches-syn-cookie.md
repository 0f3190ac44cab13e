# A duplicated datagram matched a SYN cookie

**Found by** the independent tests of stream ends and of fault histories.

**How it showed.** With `tcp_syncookies=2` and a network that repeats each datagram after 500 ms, the guest read a request twice.

**Cause.** The duplicate of the SYN cleared the agent's record of an abort, and an orderly close left no record.

**Fix.** The record has the SYN's sequence number, and only another SYN clears it. On a closed connection the agent drops a first segment whose acknowledgment number is older than the gateway's last one.

**Failed attempt.** The first version still repeated the request after an orderly close: the gateway's RST for a duplicate of the SYN-ACK made the agent forget the SYN's number. The second still repeated 3 of 25: the guest's RST for a duplicate ACK deleted the closed entry. The third repeated about 1 of 50, because only the first segment of a connection in a batch was checked.

**Rejected.** Dropping every first segment of a closed connection would block a retransmission whose ACK was lost.

**Left.** The agent knows the SYN's number only on the host that delivered it, and forgets it when the gateway resets an open connection.

**Test.** `datapath.TestDuplicatesOfAnEndedConnectionDoNotReachTheListener`.
