# Lost window steps slow a blocked guest to some hundred bytes a second

**Found by** `TestHealWithoutAQuorumEndsNoGateway`, before a release. After three cuts of 4 s, a blocked download did not finish within 30 s of its reader's return. That happened in 15 of 112 repeats on busy cores.

**Cause.** The guest's `TCP_INFO` showed an open window, no data in flight, and a pacing rate of 161 to 485 bytes a second. A blocked guest gets [a step of 32 bytes](sleep-truncates-closed-reply.md) every 2 s, and it had retransmitted steps in two or three cuts. We infer that BBR took those losses for a policer, or that the steps had displaced its earlier rate samples.

**Fix.** A step that takes over 3 s ends the short interval until the client makes progress, so the next outage is unlikely to hit one. The first 31 repeats with that rule passed.

**Cost.** After such a step, a closed guest that has lowered `tcp_rto_max_ms` can discard its reply, as it could after 10 minutes.

**What remains.** Outages that hit several of the steps a minute apart can have the same effect. The gateway does not repair that rate.

**Test.** `session.TestLateWindowStepEndsTheShortInterval`.
