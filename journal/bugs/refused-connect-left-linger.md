# A refused `connect` truncated the next command's output

**Found by** the independent test of streams.

**Symptom.** Under inetd, `ovgate connect web 9000 || cat fallback` delivered 84 of 500 kB, and then a reset.

**Cause.** [An earlier fix](connect-socket-false-eof.md) set `SO_LINGER` 0 on the shared socket before the dial.

**Fix.** `connect` sets it once the session is open.

**Cost.** The socket's peer sees a refusal as an empty stream, as in the releases.

**Test.** `scenarios.TestRefusedConnectLeavesItsSocketUnchanged`.
