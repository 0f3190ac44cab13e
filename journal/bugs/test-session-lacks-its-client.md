# A test's session lacked its client

**Found by** repeated runs of the client's tests, eight at once. 1 of 156 runs failed.

**Symptom.** A nil pointer in `fetchSuccessor`, which a watch calls for a verdict that it cannot verify.

**Cause.** `TestUnopenedSessionKeepsTheWitnessesOfOthers` built a session without its `client`, which every dial sets. The verdict's source was not observed. It was probably another test's witness whose UDP port had the number of this gateway's TCP port, since all tests use one incarnation.

**Fix.** The test sets the field.
