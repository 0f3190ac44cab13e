# A guest that only wrote to a closed program was never reset

**Found by** the review of users' reports, and listed as a known issue.

**Symptom.** A program closed its connection to `forward` before the guest had its whole upload. The guest only wrote, so the session never ended, and held up a drain.

**Cause.** `forward` discarded the guest's bytes, and kept the session for the upload. The gateway has a timeout for this case, but applied it only to a session without a client.

**Fix.** `forward` sends a Discard frame, which need not wait behind the upload. The gateway then resets a running guest that takes no byte for the client timeout. A pause, or a write that the client blocks, starts the timeout again. A timeout in `forward` was rejected: it sees progress only in steps of the window, and no pause, so it would discard a slow reader's upload.

**Cost.** One frame type, and the method `Conn.ReportDiscardedData`. A transfer starts the timeout again.

**Tests.** `scenarios.TestGuestThatOnlyWritesToAClosedProgramIsReset`, `client.TestDiscardFrameIsRepeatedOnEachConnection`, and four cases of `session.TestScripts`.
