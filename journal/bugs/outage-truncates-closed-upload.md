# An outage of five minutes truncated the upload of a program that had closed

**Found by** reading, as the mirror image of [a closed server's reply](sleep-truncates-closed-reply.md).

**Symptom.** A program wrote to `forward` and closed its socket while the session was blocked, as by a pause or a laptop's lost network. After about five minutes its kernel reset the connection and discarded the send queue, up to 4 MiB. The guest got a reset.

**Cause.** Linux ends an orphaned socket whose window probes have backed off to their limit, also if they are answered.

**Fix.** While nothing reads a local connection, its poll asks the kernel every 2 s whether the peer is such an orphan. If so, it reads ahead until the peer's queue is empty. That moves memory from the kernel into the process, up to 256 MiB for all connections. A program that is still open stays blocked.

**Not chosen.** The gateway's window steps do not work here: on loopback a window opens only by 64 KiB. A larger receive buffer is limited by `net.core.rmem_max`, which is 208 KiB by default. To read ahead for every blocked connection would double the memory of each.

**A regression.** The first version also read ahead on `connect`'s stdin during the dial. The independent test of this fix found that the peek for early data then saw the middle of the stream, which the guest got as its first bytes. `connect` now reads ahead only after its first read (`TestSharedInputIsLeftUnchangedUntilItsFirstRead`).

**What remains.** `connect` has no protection while its dial waits. The query sees only this network namespace, and exists only on Linux.

**Test.** `TestClosedProgramsBytesOutlastItsKernelsTimeout`, which shortens the kernel's wait with `TCP_USER_TIMEOUT`, and `TestReadAheadTakesOnlyAClosedProgramsBytesWithinItsLimit`.
