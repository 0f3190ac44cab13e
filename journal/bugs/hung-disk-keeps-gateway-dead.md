# A gateway whose disk hangs neither rejoins after a verdict nor exits

**Found by** the independent test of the operator's tools.

**Symptom.** With its syncs blocked, a gateway served until a freeze gave it a verdict. It then stayed dead.

**Cause.** The writers of the history mark and of the ports' uses belonged to an incarnation's subscription, whose end waited for them.

**Fix.** They belong to the process's client of the control plane. The next incarnation takes the uses from memory, where they are also newer than on the disk. The exit waits 5 s for the last write.

**Test.** `TestBlockedWriteHoldsUpNeitherASubscriptionNorTheExit`.
