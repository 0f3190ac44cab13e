# With net/http, one paused VM stalled the requests to every VM

**Found by** the independent test of the clients.

**Symptom.** One `http.Transport` dialed two VMs. While one was paused for 15 s, a request to the other took 12 s despite a timeout of 1 s.

**Cause.** `Conn.Close` waits for the guest's acknowledgment, and net/http calls it under the Transport's lock.

**Fix.** `Client.DialContext` has the signature that pools take, and its connection's `Close` does not wait.

**What remains.** A pool that is given the result of `Dial` still stalls. An early nil from that `Close` would confirm unacknowledged bytes, and an early error would fail each program that closes during a migration, and let it exit with undelivered bytes.

**Test.** `client.TestHTTPTimeoutDoesNotWaitForTheGuest`.
