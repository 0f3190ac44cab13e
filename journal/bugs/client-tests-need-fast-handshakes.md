# Three client tests depended on fast handshakes

**Found by** repeated runs of the package's tests, with `GOMAXPROCS=32` on five busy cores. 5 of 58 runs failed. All parallel tests start their TLS handshakes at the same instant.

**`TestVerdictBeforeOpenedMovesToTheNextOffer`** ended on the first gateway. It assumed that the first offer gets the first ticket, but after 300 ms the client hedges the handshake. The second gateway is now reachable only after that ticket.

**`TestOnlyTheContextLimitsTheWaitForTheGuest`** and **`TestConnectTimeoutRestartsAreLimited`** got no ticket within their connect timeout of 2 s. They now run before the parallel tests, as do two others with timeouts of 2 s and 3 s.

The product, the timeouts and the checks are unchanged.
