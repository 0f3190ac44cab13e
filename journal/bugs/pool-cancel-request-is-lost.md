# With pgx over `DialContext`, a canceled statement ran on and committed

**Found by** the independent test of the clients.

**Symptom.** An `UPDATE` with a context timeout of 1 s returned "context deadline exceeded", and the server committed it 4 s later. Through `forward`, it was canceled.

**Cause.** pgx sends its cancel request on a new connection to `RemoteAddr`, and discards that dial's error. `RemoteAddr` was the gateway's address, which `DialContext` took for the name of a VM.

**Fix.** The `RemoteAddr` of a pool's connection is an address that `DialContext` accepts, and that leads to the same server: `VM:PORT`, or `service/NAME/VM:PORT`. For the latter, the broker authorizes the service as before, and offers only that backend.

**Rejected.** `service/NAME:PORT` reaches a random backend, which ignores the request. The backend's own name fails for a token that is allowed only the service, and for port 0, which means the service's port.

**Left.** A broker of 0.2.0 does not know the new form, so a cancel request to a service fails as before until the control nodes are upgraded. `Conn.RemoteAddr` from `Dial` is still the gateway's address.

**Tests.** `client.TestRemoteAddrOfAPoolNamesTheSameServer` and `broker.TestAuthorization`.
