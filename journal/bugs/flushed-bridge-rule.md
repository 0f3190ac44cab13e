# A restart did not restore a flushed bridge rule

**Found by** the independent test of hosts.

**Symptom.** After `nft flush table bridge ovgate`, the table stayed empty across the agent's restarts.

**Cause.** The agent only checked that the table exists.

**Fix.** It reads the chain's rules, and adds the table, the chain and the rule if there is none.

**Test.** `TestRestartRestoresTheBridgeRule` in `test/qemu`.

**Later.** The rule in [tap-devices.md](../tap-devices.md) replaced this entry's remaining case and its reproduction.
