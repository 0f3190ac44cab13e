# Sessions stalled once after two restarts of an agent

**Found by** one run of `TestRestartedAgentsKeepPromises` in the whole suite. **Open.**

**Symptom.** Ten sessions stalled for 2.1 to 3.8 s. Those listed went through one gateway to the VM with 1,000 idle sessions, whose agent had restarted twice within 4 s, the second time with an old disk. The record was not kept.

**Attempts.** Over 40 runs did not repeat it while their cores were free: the test's own seed, 17 others, eight event loops, and repeated restarts of that VM's agent with old disks. They found [a late verdict](late-registration-delays-verdict.md) instead.

**Leads.** A path on which only the guest sends does not notice an agent's outage below 2.5 s, and the guest's timeout may still be long from the first one. A gateway that had just started may also have been unknown to the old disk.

**The leads did not hold.** 28 staged pairs of restarts under 16 streaming sessions had a first outage of 0.2 to 2 s, and a second with an old, downtime or empty disk, half of them with frozen control nodes. Gateways restarted meanwhile. Each of 266 stalls ended within 0.27 s of the agent's return.

**Likeliest cause.** That run's recorder still had the race detector, with which [its own delays reach 6.9 s](independent-check-without-cpu-time.md). A later run without it showed the same pattern on saturated cores: six sessions through one gateway stalled for 2.3 to 2.8 s during the reconnects of the 1,000 clients, while the recorder's timer was 2.5 s late. Without the original record this stays an inference.
