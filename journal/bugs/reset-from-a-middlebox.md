# Any RST counted as proof of a reset

**Found by** three independent tests. After a gateway's loss, 40 of 100 sockets behind DNAT in a guest stayed open, 40 of 50 behind a rejecting firewall, 37 of 50 behind a SYN proxy, and over 150 of 200 published clients behind masquerading.

**Cause.** Tickle ACKs had random numbers, so netfilter called about three in four invalid. The NAT's own stack or the firewall answered those with a RST, which agent and backup took for the socket's. A SYN proxy answers the tickle SYN itself. The same RST also erased a live connection from the agent's table.

**Fix.**

- A RST for a tickle ACK confirms nothing. The agent needs the answer to its SYN, and a backup the RST for its SYN-ACK, which it knows by its sequence number.
- The agent tickles a dead connection with its real numbers. It learns them from the ACK that a gateway sends after each migration and agent restart, so no format changed.
- Without those numbers it sends four ACKs, 2^31 apart in each number. In one both are old, which netfilter passes since Linux 6.1. Live connections always get these, because a firewall's RST for real numbers would end the session.
- An ACK precedes each SYN.
- A RST removes a live entry only if it is near the gateway's acknowledgment number. An entry from the state file that has drawn only RSTs goes at the next sweep, unless either end is heard or a verdict arrives.

**Cost.** The confirmation takes one more round, and gives the listener one handshake that is reset. The agent writes its table once more for each run of inbound packets. A SYN proxy on a kernel before 6.1 can still keep a socket if the gateway died before this agent saw any packet of the connection. That is from reading netfilter's rules, and was not run.

**Tests.** `failures.TestGatewayLossResetsGuestBehindMiddlebox`, `published.TestTakeoverResetsClientsBehindMiddleboxes`, and `numbers_test.go` in `conntrack`. One case of `TestListenerIsResetAfterTheGuestDisownedTheConnection` asserted that a RST without ACK is a confirmation, and now sends one with ACK.
