# A plain QEMU guest keeps a dead gateway's connections if an agent was down during its migration

**Found by** the independent tests of the hosts and of the core. 0.2.0 has it too.

**Symptom.** Sessions opened after `offer`, one agent was down at the switchover or restarted while the guest waited, and the gateway crashed. The guest still had those connections 36 s after the agent's return.

**Cause.** The source sent its list three times within 1.1 s, without a receipt, and only if it saw the guest stop or exit. A prepared follower kept the list in memory.

**Fix.** A plain guest gets the confirmed delivery of libvirt domains. It repeats the list until the offer's destination runs the guest and has confirmed it. A restarted source begins it with the connections of its state file.

**Cost.** One more list and its receipts for each migration. A destination of 0.2.0 sends no receipt, so it gets the list every second for 5 minutes, and every 10 s for the rest of an hour.

**What remains.** The destination accepts the list only from the source of the offer that it still has, so its next offer ends that.

**Test.** `TestConnectionAfterTheOfferOutlastsAnAgent`.
