# A member at a new address heard no gateway

**Found by** the independent test of the operator's tools.

**Symptom.** After the documented replacement, the new member listed every gateway as unavailable. After three replacements, no session opened.

**Cause.** Gateways and hosts dial only their `controls`, and the procedure did not change that setting.

**Fix.** The procedures for a new address and for a restore have that step. The code is unchanged, and there is no new test.

**Not built.** Taking the addresses from the feed would need them saved too, or a restarted gateway would find no control node.
