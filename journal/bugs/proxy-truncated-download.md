# Behind a proxy, a half-closed download lost its end

**Found by** the independent test of the clients.

**Symptom.** Through tinyproxy or Squid, `connect < /dev/null` got 1.3 to 1.8 of 2 MB, and `gateway_lost`.

**Cause.** The gateway sent its TCP FIN right behind the last record. The proxy then closed its socket toward the client with bytes still queued, and the client's next Credit frame drew a RST that discarded them.

**Fix.** A TLS leg ends with close_notify alone. The client closes first, and the gateway answers with a RST, so neither side keeps a socket in TIME-WAIT.

**Cost.** None measured. Released clients already close at close_notify or a Reset frame.

**Test.** `scenarios.TestCompleteStreamsArrive`, entry point `proxy`.
