# The agent's records of ended connections displaced the live ones

**Found by** the independent test of the stream fixes. No release had these bugs.

**Symptoms.** A guest kept the connections of a lost gateway after a libvirt migration that followed 33,000 short sessions, or after a rollback of its agent.

**Causes.** The list for a libvirt destination began with up to 2,048 records for each gateway, and the destination's queue dropped its end, which has the connections. And the state file got a record after its connection's entry, but an earlier agent keeps only the last encoding of a key.

**Fix.** The list leaves out its oldest records until it fills half of that queue. The state file repeats the entry after the record.

**Rejected.** Putting the entries first would have caused the second bug in every migration to an earlier agent.

**Cost.** A libvirt list has at most 5,120 records, less one for each connection. The state file grows by 18 bytes for each record.

**Tests.** `conntrack.TestTrimmedEncodingKeepsConnectionsAndTheNewestAborts` and `conntrack.TestProgressEndsWithTheConnectionForEarlierVersions`.
