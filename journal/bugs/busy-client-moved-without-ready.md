# A drain moved a busy client to a gateway that it could not reach

**Found by** the independent test of transfers and failovers.

**Symptom.** Of six downloads on a link of 1 Mbit/s behind a firewall, five or six moved, and then had no byte.

**Cause.** The Prepare frame waited behind the session's bytes, or the Unready frame behind an upload. The holder took 2 s without an answer for an offline client.

**Fix.** The 2 s and one round trip count from the last progress: input from the client, or an acknowledgment of bytes that precede the frame. Later acknowledgments do not count, because a proxy and the kernel of a stopped process send them too. After 30 s of progress without an answer, the attempt is canceled, so no client keeps its slot in the transfer window.

**Cost.** A slow client keeps that slot for longer. A waiting session costs four `TCP_INFO` calls a second.

**Test.** `TestActiveClientIsNotMovedWithoutReady` and `TestPrepareTimeoutCountsFromTheClientsLastProgress` in `internal/gateway/loop`.
