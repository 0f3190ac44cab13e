# The host timeout counted silence from before a VM's arrival

**Found by** the independent tests of streams and of the history.

**Symptom.** A VM migrated to a host from which its gateway had long been cut off. Its sessions got `host_timeout` after 2 s.

**Cause.** The age of the path's silence applied to every route on the path.

**Fix.** A route counts only the silence since it joined the path.

**Cost.** None.

**Test.** `loop.TestHostTimeoutOmitsTheSilenceBeforeAVMArrives`.
