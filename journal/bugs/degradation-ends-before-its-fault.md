# A degraded gateway was offered again while its link was still saturated

**Found by** a run of `gentrix-reboot.yaml` with 300,000 sessions, in which one gateway's link queued packets for up to 109 s ([fleet-scale.md](../fleet-scale.md)). That run has no trace of the decision, so the causes are from the code, and the run was not repeated.

**Cause.** A degradation ended after 30 s without a symptom, and a symptom needed everything that a first decision needs. So it also ended during the fault:

- at once, if the link delivered no peer's heartbeat for 4 s, because the gateway then took itself for the last one;
- if most peers had been saturated in the last minute, as they are after they have taken its sessions;
- if one tenant had most of the traffic that remained.

**Fix.** A degraded gateway has a symptom while most peers are unheard or have far less loss. The exceptions only keep sessions from moving, and a recovery moves none away. A gateway is alone only if no unheard peer is left without a verdict.

**Left.** A gateway whose link has drained is still offered after its hold time, which doubles with each relapse. Only load can test it.

**Test.** `health.TestDegradationOutlastsEachExcuseForItsFault`.
