# A paused VM counted as covered although its host was unheard

**Found by** the independent check of clients' histories.

**Symptoms.** A source host was cut off during a blackout, and the migration was aborted. Brokers then assigned gateways, and a dial had no result after 30 s. A gateway that heard no host held a published connection for the whole blackout instead of resetting it.

**Cause.** The broker checked only the destination of a paused VM, which the directory still named. The gateway checked no host for a paused VM, except with a conditional ticket.

**Fix.** A paused VM can resume on either host, so both must answer, at the broker, in DNS and at the gateway.

**Cost.** If either host fails during a blackout, new sessions are refused until the resume is known. Before, they waited for it.

**Test.** `TestPausedVMIsCoveredOnlyIfBothHostsAnswer`.
