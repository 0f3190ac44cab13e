# `terminate` refused a client that offers only HTTP/1.0

**Found by** the independent test of the clients, with `curl --http1.0`.

**Cause.** The gateway offered only the ALPN name `http/1.1`, and `crypto/tls` refuses a client without a common name.

**Fix.** It offers `http/1.0` too. That protocol shares no connection between names either.

**Test.** `TestServerNames`, "only HTTP/1 is offered".
