# A guest that only wrote waited for a second client timeout

**Found by** the independent test of [the delivery of complete uploads](late-resets-after-a-guests-fin.md).

**How it showed.** A client ended an upload that the guest did not read, and vanished. With a client timeout of 4 s, a guest that kept writing was reset after 9 s, and an idle one not at all. 4926c63 reset both at the timeout, and discarded the upload.

**Cause.** A guest gets one client timeout from its first write that nobody reads. The session counted only the writes after it had given up the client.

**Fix.** Writes during the client's outage count too. A guest that has read nothing for the timeout is then reset within 1 s of its next write.

**Conflicts.** Two guests still outlast the timeout, because a reset would discard an acknowledged upload that they may yet read:

- An idle guest sends the same packets as one that reads late. It keeps the connection until it has the upload, closes its socket or its gateway drains.
- The outage blocks a guest that writes much, such as an echo server, and so keeps it from reading. Its timeout starts when the gateway begins to discard its bytes.

**Failed attempt.** ab4d57a reset both at the timeout. A published client that has closed behind a firewall that drops keepalives sends the same packets as one that half-closed and vanished, so its acknowledged upload was lost. No gateway can keep both promises there, and confirmed data ranks above timely resets.

**Tests.** `scenarios.TestGuestThatOnlyWritesIsResetAfterOneClientTimeout` and `session.TestScripts`.
