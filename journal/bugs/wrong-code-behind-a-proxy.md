# Behind a proxy, a session that ends in an outage gets the wrong code

**Found by** the independent test of the clients, with squid and tinyproxy. 4926c63 has it too.

**Symptom.** After `vm delete` in an outage of 45 s, 16 of 18 sessions got `connection_reset` instead of `vm_gone`. After a drain's deadline in one of 15 s, 3 of 4 downloads got `gateway_lost`.

**Cause, from reading.** The proxy acknowledges the Reset frame, so the gateway closes after 30 s, and the returning client draws a RST from the proxy. In the second case, the proxy's backlog arrives in bursts, and the client remembers only its last silence.

**Not attempted,** and without a test.
