# An upload to a guest without SACK crawls after a lost flight

**Found by** `deterministic.TestPathSimulation`, in 25 of 100 seeds, once the repair of guests' timers held data a little longer. Uploads then advanced by one segment in 56 ms, and missed the 2 s.

**Cause.** The second tail loss probe repeats the first segment. Its ACK restarted the probes, so neither a timeout nor three duplicate ACKs ever began a recovery. With SACK, the guest's report does that. We first suspected the hold itself, because removing it made the seeds pass.

**Fix.** Without SACK, an ACK for only that segment begins a recovery, in which each partial ACK repeats the next segment.

**Tests.** `tcp.TestProbeThatRepairsALossStartsARecoveryWithoutSACK`. The simulation passes 300 seeds.
