# A flush of nftables uncovers a domain that has arrived while the agent is down

**Found by** reading the rule that [a device is safe without the agent](../tap-devices.md). It is not fixed.

**Symptom.** A domain arrives while the agent is down, and a firewall's reload then runs `nft flush ruleset`. The bridge's other ports get its sessions' segments.

**Cause.** The hook's chains are that domain's only protection, and no process is left to restore them.

**Attempt.** In 9754f0fe the hook also adds a `tc` filter for each range, behind the agent's. The next commit reverts it. Each row was run once on a Linux bridge.

| After the hook | Without the filters | With them |
| --- | --- | --- |
| A segment after a flush | Reaches the neighbor | Does not |
| A provider's `tc qdisc add ... clsact` | Succeeds | Fails with "Exclusivity flag on" |
| That provider's egress filter | Is an egress filter | Becomes an ingress filter, without an error |
| A range that has ended, after an agent has attached the domain | Is reachable | Stays blocked |

The last row could be repaired in the agent, though not in one of 0.2.0. The other two cannot: a filter needs a qdisc, libvirt's bandwidth limits need that to be `ingress`, and the hook runs before the provider's later hooks. So each ordinary start of a domain could lose its provider's filters, to cover two simultaneous faults.

**Test.** `libvirt.TestKnownBugFlushedRulesetLeaksSegmentsWithoutAnAgent`.
