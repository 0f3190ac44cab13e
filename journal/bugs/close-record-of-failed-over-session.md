# A lost gateway writes `session_close` for sessions that continue by failover

**Found by** the independent check of histories, with 161 such sessions in one run. It took a gateway that was frozen and woke, was cut off, or got a second SIGTERM.

**Cause.** The end of an incarnation spared the guest of such a session, but released it with `gateway_lost` as any other.

**Fix.** Those sessions get a reason of their own, which has no close record and no count in the metric of closes. If no gateway recovers one, it has no close record, as after a kill.

**Test.** `TestSessionsOutlastAGatewayThatEndsItself` now reads the lost gateway's log.
