# An aborted migration to the previous host hung without a control plane

**Found by** the independent test of the operator's tools.

**Symptom.** A VM migrated back to its previous host, and the pause's announcement was lost. After `Resume`, `Cancel` and `Abort`, the session hung until the control plane returned.

**Cause.** The resume carried no grant, and had the epoch at which the previous owner may abort. The gateways took it for that, which gives the other host no right to return.

**Fix.** Until a gateway has acknowledged a resume, each update to it begins with the grant for that epoch. The destination cannot tell whether it is the previous owner, so that applies to every resume.

**Cost.** One grant in each announcement of a resume. A gateway that has it already does not verify it again. The destination needs this version.

**Test.** `TestAbortOfAReturnMigration` in `internal/host/placement`.
