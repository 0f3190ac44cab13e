# A gateway of 0.1.0 relays for a removed host

**Found by** the independent test of the operator's tools.

**Symptom.** 30 s after `node remove HOST --force`, the host's sessions continue through gateway processes of 0.1.0 that are draining.

**Cause.** That version predates revocations.

**Not fixed.** The running process cannot be changed, and a verdict on it would reset the sessions of every host.

**Test.** None, because it needs the released program.
