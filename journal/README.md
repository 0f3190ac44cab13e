# Journal

Each entry has one design decision, with the options that were tried and their figures.

| Entry | Subject |
| --- | --- |
| [address-retention.md](address-retention.md) | Retaining the address of a transferred session |
| [admission-pipeline.md](admission-pipeline.md) | One admission pipeline, and rules in tokens |
| [admission.md](admission.md) | Admission control before the TLS handshake |
| [announcement-audience.md](announcement-audience.md) | Who gets an announcement, and how often |
| [audit-spool.md](audit-spool.md) | One spool for audit records |
| [baseline.md](baseline.md) | The baseline, and the choice of engine |
| [benchmark-method.md](benchmark-method.md) | Benchmark method |
| [broker-reads.md](broker-reads.md) | What the broker reads, and when |
| [certificate-rotation.md](certificate-rotation.md) | Replacing the CA, and removing a node |
| [client-congestion-control.md](client-congestion-control.md) | Congestion control of the client's recovery |
| [client-cost.md](client-cost.md) | The client's CPU time for each message |
| [client-failover.md](client-failover.md) | Finding a broker and a gateway that answer |
| [client-leg-credit.md](client-leg-credit.md) | Credit in both directions |
| [client-networks.md](client-networks.md) | Clients on laptops and behind proxies |
| [client-run-queue.md](client-run-queue.md) | Stalls inside the client's process |
| [client-stream.md](client-stream.md) | The client's stream |
| [cold-start.md](cold-start.md) | Starting the whole fleet at once |
| [connect-cost.md](connect-cost.md) | The start and the download of `ovgate connect` |
| [connections-after-a-cut.md](connections-after-a-cut.md) | Connections that did not end after a gateway's loss or a cut |
| [control-message-overload.md](control-message-overload.md) | Repeats must not sustain an overload |
| [control-restart.md](control-restart.md) | The control plane's restart with 400,000 VMs |
| [control-writes.md](control-writes.md) | How control nodes write to the store |
| [coverage.md](coverage.md) | When a gateway covers a host |
| [data-path.md](data-path.md) | Data path |
| [degraded-gateways.md](degraded-gateways.md) | Degraded gateways |
| [deterministic-simulation.md](deterministic-simulation.md) | One deterministic simulation for locations, handoffs, verdicts and leases |
| [device-setup.md](device-setup.md) | A resume takes no RTNL lock |
| [diagnostics.md](diagnostics.md) | Showing a user which leg is slow |
| [directory-feed.md](directory-feed.md) | The directory feed |
| [end-confirmation.md](end-confirmation.md) | Ending a session whose client has gone |
| [event-loop-wait.md](event-loop-wait.md) | How an event loop waits |
| [extended-check-in-ci.md](extended-check-in-ci.md) | Which clusters of the extended check run in CI |
| [failover-read.md](failover-read.md) | Reading an agent's record for a failover |
| [failover-seeds.md](failover-seeds.md) | Further seeds of the transfers and failovers |
| [failover.md](failover.md) | Continuing a session after its gateway's crash |
| [failure-tests.md](failure-tests.md) | Testing the outcome table, and what it found |
| [failures-workload.md](failures-workload.md) | `failures.yaml` on one machine |
| [fallback-tickets.md](fallback-tickets.md) | Fallback tickets and the first reply |
| [fault-injection.md](fault-injection.md) | Injecting partitions and machine loss |
| [final-replay-records.md](final-replay-records.md) | Carrying replay records through restarts and QEMU migrations |
| [fleet-cost.md](fleet-cost.md) | A gateway's costs that follow the fleet's size |
| [fleet-on-one-machine.md](fleet-on-one-machine.md) | `gentrix.yaml` on one machine |
| [fleet-scale.md](fleet-scale.md) | The whole fleet on separate machines |
| [garbage-collection.md](garbage-collection.md) | Garbage collection and the latency's tail |
| [gateway-upgrade.md](gateway-upgrade.md) | Upgrading a gateway in place, and testing the deployment guide |
| [gateway-wave.md](gateway-wave.md) | An overload of the hosts that feeds itself |
| [guest-lineage.md](guest-lineage.md) | Telling a guest from an earlier copy of it |
| [guest-rate-limits.md](guest-rate-limits.md) | A gateway gives the agents a rate for its heaviest VMs |
| [guest-resets.md](guest-resets.md) | Resetting a dead gateway's connections in the guest |
| [guest-timers-after-loss.md](guest-timers-after-loss.md) | The guest's timers after a lost packet |
| [gvisor-senders.md](gvisor-senders.md) | Two faults of gVisor's sender that a receiver can avoid |
| [handshake-order.md](handshake-order.md) | The agent delivers a handshake in order |
| [health-checks.md](health-checks.md) | One checker for each backend |
| [heard-host-changes.md](heard-host-changes.md) | A gateway with 12,000 hosts |
| [host-cost.md](host-cost.md) | What a host spends on a message, and the layout of its data path |
| [host-deletion.md](host-deletion.md) | A host deletes only a VM whose record it holds |
| [host-fast-path.md](host-fast-path.md) | The host's kernel fast path |
| [host-handoff.md](host-handoff.md) | Who holds a VM's epoch, and how an old host forwards |
| [hot-vm-resume.md](hot-vm-resume.md) | The resume of a VM with thousands of sessions |
| [hypervisor-stand-in.md](hypervisor-stand-in.md) | The hypervisor stand-in |
| [idle-sessions.md](idle-sessions.md) | What an idle session costs |
| [independent-check.md](independent-check.md) | The independent check |
| [ipv6-clients.md](ipv6-clients.md) | Clients with only IPv6 |
| [isolation-tests.md](isolation-tests.md) | Testing coverage, isolation, clocks and disks on real processes |
| [large-ring-pool.md](large-ring-pool.md) | Pooling large queue buffers |
| [libvirt.md](libvirt.md) | Following stock libvirt domains |
| [link-shaping.md](link-shaping.md) | One limit for each tenant on a saturated link (reverted) |
| [linux-guest-timers.md](linux-guest-timers.md) | A Linux guest's own timers after a pause |
| [liveness.md](liveness.md) | Liveness and control messages |
| [load-generator.md](load-generator.md) | The load generator and its records |
| [load-scenarios.md](load-scenarios.md) | Load scenarios in the benchmark |
| [location-path-tests.md](location-path-tests.md) | Testing each location path alone |
| [log-queue.md](log-queue.md) | A log that cannot stop its process |
| [loop-overload.md](loop-overload.md) | Refusing sessions while the event loops are behind |
| [member-revocation.md](member-revocation.md) | Revoking a running node |
| [memory-budget.md](memory-budget.md) | A memory budget that holds |
| [message-cost.md](message-cost.md) | The cost of a message |
| [migration-schedule.md](migration-schedule.md) | The migration schedule: a list or a state machine |
| [multi-machine-runs.md](multi-machine-runs.md) | Runs on several machines |
| [native-tcp.md](native-tcp.md) | Our own TCP for the guest leg |
| [netstack-guest.md](netstack-guest.md) | The netstack VM: checkpoints and execution model |
| [newcomer-trial.md](newcomer-trial.md) | A first deployment from the docs alone |
| [older-programs.md](older-programs.md) | Ending support for programs older than 19bcf43 |
| [one-engine.md](one-engine.md) | One engine |
| [operator-transfers.md](operator-transfers.md) | The operator's side of transfers |
| [operator-view.md](operator-view.md) | What an operator and a user are told |
| [package-layout.md](package-layout.md) | The layout of `internal/` |
| [packet-loss.md](packet-loss.md) | Stalls under packet loss |
| [path-mtu.md](path-mtu.md) | Finding a path's MTU |
| [path-window.md](path-window.md) | One window and one scheduler for each path |
| [pending-claims.md](pending-claims.md) | Whom an agent asks before it resets a moved session |
| [performance-runs.md](performance-runs.md) | Runs of the benchmark and of the storm |
| [public-address-takeover.md](public-address-takeover.md) | Resetting clients that have no heartbeat |
| [publication-authority.md](publication-authority.md) | Who confirms a gateway's published settings |
| [publication-limit.md](publication-limit.md) | A publication that nobody serves |
| [published-services.md](published-services.md) | Published services: ports and the plain client leg |
| [published-window.md](published-window.md) | Large windows for published uploads |
| [qemu-handoff.md](qemu-handoff.md) | Following a QEMU migration |
| [queries-on-a-shared-link.md](queries-on-a-shared-link.md) | Queries on a shared link |
| [racing-control-tests.md](racing-control-tests.md) | Tests of the control plane, the commands and real clients that failed by chance |
| [racing-session-tests.md](racing-session-tests.md) | Intermittent failures of the session tests |
| [racing-tests.md](racing-tests.md) | Four tests that failed by chance |
| [racing-unit-tests.md](racing-unit-tests.md) | Unit tests that failed by chance |
| [reattachment.md](reattachment.md) | A stream that outlives its connection |
| [reboot-safety.md](reboot-safety.md) | Deciding that a host may reboot |
| [receive-livelock.md](receive-livelock.md) | An overloaded loop must read before it retransmits |
| [redirects.md](redirects.md) | Following a session to another gateway |
| [repair-on-long-routes.md](repair-on-long-routes.md) | The repair of a guest's timers on long routes |
| [request-limits.md](request-limits.md) | What one caller can make a node hold |
| [restore-confirmation.md](restore-confirmation.md) | A restored store waits for its confirmation |
| [resume-frames.md](resume-frames.md) | Fewer frames at a resume, and the window after a move |
| [resume-latency.md](resume-latency.md) | Where the milliseconds of a resume go |
| [resume-preload.md](resume-preload.md) | Taking the last round trip out of a resume |
| [revocation-predicates.md](revocation-predicates.md) | A revocation is a stored predicate |
| [revocation.md](revocation.md) | Revocations and the login proof |
| [saturated-link.md](saturated-link.md) | Goodput on a saturated gateway link |
| [separate-users.md](separate-users.md) | Separate users, without pacing |
| [server-names.md](server-names.md) | Port 443 for every service |
| [session-end.md](session-end.md) | A session's end as a state machine |
| [session-fencing.md](session-fencing.md) | Fencing a session's earlier holders |
| [session-limit.md](session-limit.md) | More than 60,000 sessions in a process |
| [session-setup.md](session-setup.md) | The cost of opening a session |
| [shared-listener.md](shared-listener.md) | Listeners for 20,000 published services |
| [shared-loop-thread.md](shared-loop-thread.md) | One thread for lightly loaded loops |
| [silent-guests.md](silent-guests.md) | Guests that lack a connection, and say nothing |
| [simulator-cost.md](simulator-cost.md) | Hundreds of processes on one machine |
| [single-sign-on.md](single-sign-on.md) | Single sign-on |
| [slow-control-disk.md](slow-control-disk.md) | A slow disk on one control node |
| [soak.md](soak.md) | The soak with transfers and failover |
| [split-client-hello.md](split-client-hello.md) | A split ClientHello made the gateway hold a client's last bytes |
| [ssh-connection-sharing.md](ssh-connection-sharing.md) | Shared SSH connections and tenants |
| [ssh-master-guard.md](ssh-master-guard.md) | No master connection without a scope |
| [stalls-at-high-loss.md](stalls-at-high-loss.md) | The longest stalls at 20% loss |
| [static-ssh-blocks.md](static-ssh-blocks.md) | Static blocks in the ssh configuration |
| [store-history.md](store-history.md) | A store notices its own rollback |
| [store-restart.md](store-restart.md) | Restarting a store member whose disk may be old |
| [store-rollback.md](store-rollback.md) | Decisions across a rollback of the store |
| [stream-deadlocks.md](stream-deadlocks.md) | Three ways in which a stream stopped |
| [strict-runner.md](strict-runner.md) | A runner that fails a broken product |
| [syn-cookies.md](syn-cookies.md) | No payload has the numbers of a SYN cookie |
| [syn-gate.md](syn-gate.md) | Holding a SYN until a backup has its tuple |
| [tap-devices.md](tap-devices.md) | A TAP device belongs to one VM, and is safe without the agent |
| [tenant-limits.md](tenant-limits.md) | A tenant's limits across the fleet |
| [tenant-session-share.md](tenant-session-share.md) | A tenant's share of the sessions |
| [test-change-review.md](test-change-review.md) | Review of changed tests |
| [timers-at-the-end-of-a-stream.md](timers-at-the-end-of-a-stream.md) | Timers at the end of a stream |
| [tls-records.md](tls-records.md) | TLS records in the event loop |
| [token-revocation.md](token-revocation.md) | Ending a deleted token's sessions |
| [transfers.md](transfers.md) | Moving a session between gateways |
| [unreachable-vms.md](unreachable-vms.md) | Clients of an unreachable VM |
| [upgrade-in-place.md](upgrade-in-place.md) | Replacing a gateway process without losing its published sessions |
| [usage.md](usage.md) | Usage |
| [verdict-load.md](verdict-load.md) | A verdict among slow hosts |
| [verdict-queries.md](verdict-queries.md) | The cost of learning a verdict |
| [verdict-quorums.md](verdict-quorums.md) | Who may declare a gateway dead |
| [vm-ownership.md](vm-ownership.md) | Who may state a VM's location |
| [where-the-time-goes.md](where-the-time-goes.md) | Where the time of a stall goes at full size |
| [zones.md](zones.md) | Zones |

[bugs/](bugs/README.md) has one entry for each bug.
