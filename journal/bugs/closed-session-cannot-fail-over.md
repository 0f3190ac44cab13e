# After `Close`, a session whose guest writes cannot fail over, and its upload is cut off

**Found by** the independent test of mobility. A client wrote 60,000 bytes and closed, the guest wrote 2 MiB before it read, and the gateway was killed. The guest got 5,792 bytes.

**Cause.** After `Close`, the gateway acknowledges and discards the guest's bytes. The failover did not know that, and demanded all of them from the client's offset on.

**Fix.** The request says that the session is closed. The successor then asks the agent only for the connection's numbers, and continues at the last ACK that the guest has. If the client has bytes beyond that ACK, it continues at the client's offset, so that a retransmission does not count as discarded data, which would turn the final FIN into a RST. The replay mark now advances over discarded bytes, so the agent no longer keeps up to 20 MiB that nobody reads.

**Cost.** Two new fields. With a client, successor or agent of 0.2.0, a closed session cannot fail over once an upgraded gateway has discarded a byte. Before, that took more than a window.

**Test.** `TestClosedSessionDeliversItsUploadAfterAFailover`.
