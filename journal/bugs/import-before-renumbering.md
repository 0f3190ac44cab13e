# A VM was unreachable if its host's endpoint changed between its import and its start

**Found by** the independent test of hosts.

**Symptom.** The agent and the listing said `running`, the status showed no problem, and every dial failed.

**Cause.** The import records the host's endpoint at epoch 1. The attachment at that epoch neither matched nor superseded it, and the agent took the refusal for a late answer.

**Fix.** A host that finds its own name with another endpoint at its epoch takes the next epoch. It does so once for each such endpoint, so two agents with the same credentials do not race.

**Cost.** None.

**Test.** `TestAttachmentOutranksItsHostsFormerEndpoint` in `internal/host/placement`.
