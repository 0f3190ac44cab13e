# A complete download was cut off 30 s after a failure

**Found by** the independent test of streams.

**Symptom.** A client's link slowed down before the last 2.5 MB of a download. The VM was then deleted, or the client wrote to the closed guest. After 30 s the client lost the rest, and reported `gateway_lost`.

**Cause.** Bytes in the gateway's socket counted as delivered, and a failed session closed that socket after 30 s.

**Fix.** A failed session keeps its socket while that holds a part of a complete stream, or while the client takes bytes. An eviction still ends it.

**Cost.** Such a session can hold up a drain without a deadline, like one that has succeeded.

**Test.** `session.TestScripts`.
