# A restore reset the sessions of running libvirt domains

**Found by** the independent test of hosts.

**Symptom.** A backup was taken while a domain was shut off. The domain then started and migrated, or started twice. After the restore, the VM was listed as `stopped`, and the agent's next report ended its sessions with `vm_gone`.

**Cause.** The directory took every inherited run of a stopped VM for an ended one, and gave any run of a VM that had never run the registered ID. The agent takes either answer as final. It also repeated its domain reports only every 5 minutes.

**Fix.** A report names the VM ID in use, and is repeated after each snapshot of the feed. Such a run has ended only if it is the stopped one or its ID has a tombstone. Otherwise the directory adopts the ID, if it could have given it to that run. For that, the ID after a stop is derived from the previous one.

The recorded owner needs no proof. Another host needs a chain of grants from a placement that was issued after the recorded run was accepted. Without that comparison, any former owner could take a VM with the placement of an old run, once its tombstone had expired. A host without proof gets an error that names `ovgate vm place`, and keeps its sessions.

**Cost.** A placement and the record of a VM with a provider ID each have a timestamp of a control node. Older nodes ignore the new fields, and the fix needs both the agent and the control nodes.

**What remains.** Take a backup from between an import and the host's first report of the domain, and a first run that has migrated. The former host's "shut off" report still ends that run, if it precedes the new host's report.

**Tests.** `TestLibvirtRuns` in `test/qemu`; `TestStoppedVMAdoptsOnlyAProvenLaterRun` and `TestRunKeepsItsIDInAStoreFromBeforeTheFirstRun` in `internal/control/directory`.
