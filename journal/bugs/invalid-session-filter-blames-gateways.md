# An invalid session filter blamed healthy gateways and flooded the log

**Found by** the independent test of tenants and access.

**Symptom.** `ListSessions` with an `id` of 60,000 bytes logged 900 kB with three gateways, and reported all three as unreachable. `ovgate session describe xyz` also warned that no gateway had answered.

**Cause.** The control node forwarded the filter unchecked. Each gateway's refusal quoted the whole ID, and any error of a gateway counts as a missing answer.

**Fix.** The control node refuses an invalid `id` or `vm`, or a `user` of over 256 bytes, with `invalid_argument`. `RevokeUser` had the same mistake, and already checks its user.

**Test.** `TestInvalidSessionFilterIsRefused`.
