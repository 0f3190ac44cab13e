# A restart of the destination's agent, or a second pause, dropped a migrating VM's replay records

**Found by** the independent test of [the final replay records](../final-replay-records.md).

**Symptom.** Sessions ended with `gateway_lost` ("no record" or "lacks bytes") if their gateway crashed after one of these:

1. The destination's agent restarted after SIGTERM between `prepare` and the switchover.
2. A second migration, an aborted one or SIGTERM came before the fetch of large records had ended.

**Cause.** (1) A restored follower could not tell whether an earlier agent had connected the guest, after which the source's records are outdated, so it fetched nothing. (2) A fetch ended with its attachment.

**Fix.** (1) An agent that exits in order lists the arriving guests that no agent has connected, in the file that only the directly following agent accepts. That also covers an agent that is down at the switchover, which QMP's state `inmigrate` would not. (2) A fetch continues into the disconnected attachment, whose final records are passed on only when it has ended. The next attachment waits for them as for a remote source. An agent delays its exit until its fetches have ended, while its guests stay connected.

**Cost.** An exit takes up to 10 s longer if a QEMU guest has just arrived from an agent that is dead or of 0.2.0.

**Left.** A second QEMU migration of a guest that has not run since the first. The middle host would have to fetch on the third one's request. An earlier fetch is unsafe: the request tells the source that its guest has run elsewhere. That was not built.

**Tests.** `failover.TestRecordsOutlastAnEventDuringTheirFetch`, and the second step of `qemu.TestFailoverThroughQEMUMigrations`.
