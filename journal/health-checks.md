# One checker for each backend

**Problem.** Every gateway process checked every backend. With 20,000 services of two backends, the default interval of 5 s and 128 processes, that is 1,000,000 checks a second, and 26 at each backend. The checks also ran only while the service's own listener was open, which a shared port 443 would not have.

| Option | Verdict |
| --- | --- |
| The backend's host checks | Not built. The agent has no TCP and no ingress address of its own, so its check would not pass the guest's firewall as a session does. Its results would need a path to the gateways, and hosts of 19bcf43 would need the old checks anyway. |
| No checks: each gateway learns from its own sessions | Not built. It costs nothing while idle. But with 128 gateways, most sessions of a quiet service are the first on their gateway, and each would wait 2 s for a silent backend. |
| Results through the store and the feed | Not built. A flapping backend would write to the store, and each write is a change to a publication, which a gateway behind a stale feed must confirm or close its ports. |
| The control plane assigns the checkers | Not built. It needs a record for each backend, and rewrites them for each gateway that starts. |
| **Rendezvous hashing among the gateways that send reports, with results over the mesh** | Chosen |

**Membership is the report itself.** An available gateway with at least one checked service sends each other public gateway a `HealthReport` every second, empty if it has no result. Whoever was heard within 3.5 s is a checker. That one rule excludes gateways that drain, are cut off from the control plane, are dead, or are of 19bcf43. The last ignore the message and keep checking everything themselves, so an upgrade has no order and no flag.

**Only trouble is reported.** A healthy fleet exchanges empty reports. A failure is a lease of three intervals and 9.5 s, which each further failure renews. Successes are reported until that lease would have ended, so a lost message needs no acknowledgment. If all 40,000 backends fail, a gateway receives 8,000 results a second, in at most about 850 messages with 128 gateways (computed, not measured). Results are keyed by VM and backend port, not by public port.

**What it gives up.** Health is now one gateway's view. A checker with a bad path to a host marks its backends for everyone, and one that does not hear the host checks nothing. A gateway that does not hear a checker, while the next in rank does, has no results for that share. All three only change the order of the backends: a session still tries up to 8. A paused backend's check stays open, so its lease can end during a long pause; it then ranks as paused, and two more checks may be needed.

`maxCheckCount` stays at 4,096, because it protects the ports of one ingress address. It now applies to a gateway's share. 40,000 silent backends keep 16,000 checks open in the fleet, so from about eight processes on none waits.

The measurements are in [shared-listener.md](shared-listener.md#measurements).

## For a tester

- Mixed fleets: `ovgate_gateway_health_checks_total` of the new gateways should sum to one check for each backend and interval.
- `TestFailedCheckerIsReplaced` drains, cuts off, freezes and kills a checker. It does not look at the backends' order in between.
- Cut one gateway from one host, and from one other gateway, in one direction.
- Two services with the same backend and port but different intervals share one result. The later check wins.
