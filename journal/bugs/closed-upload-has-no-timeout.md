# A guest that only wrote kept the session of a closed program for ever

**Found by** the check of earlier reports.

**Symptom.** A program uploaded through `forward` and closed. The guest never read, kept writing, was not reset, and held up a drain.

**Cause.** `forward` had sent Close and waited for the result. Only a session without a client had a timeout for such a guest.

**Fix.** The same rule applies while the client waits: once bytes have been discarded, a running guest must take some of the upload within the client timeout. The client gets `connection_reset`. A guest that writes nothing still has no timeout. A direct connection resets the guest at its first write.

**Test.** `session.TestGuestThatOnlyWritesAfterTheClientsCloseIsReset`. The script that showed the bug passes, and is removed.
