# A published client waited for a silent backend while another one answered

**Found by** the independent test of [the longer wait](published-connect-timeout.md).

**How it showed.** A service had a filtered backend, and one that restarted for 3 s. A client that connected during the restart hung for 2 minutes. 4926c63 reset it after 5 s, so that its next connection succeeded.

**Cause.** The session kept the list of backends from its admission, and dropped each one that refused. It also never tried a backend that was added later, was not covered at first, or was not among the first eight. After 2 minutes with silent hosts, it waited for only one of them.

**Fix.** A round with a silent backend is followed by a new selection from the service's current backends. A round of refusals still resets the client at once.

**Cost.** A backend that refuses gets one SYN from each waiting client in each round.

**Tests.** `published.TestWaitingClientReachesARestartedOrNewBackend` and `session.TestScripts`, whose case for a silent backend expected that the other one was never tried again.
