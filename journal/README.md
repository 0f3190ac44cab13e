# Journal

Each entry has one design decision, with the options that were tried and their figures.

| Entry | Subject |
| --- | --- |
| [admission.md](admission.md) | Admission control before the TLS handshake |
| [baseline.md](baseline.md) | The baseline, and the choice of engine |
| [benchmark-method.md](benchmark-method.md) | Benchmark method |
| [broker-reads.md](broker-reads.md) | What the broker reads, and when |
| [certificate-rotation.md](certificate-rotation.md) | Replacing the CA, and removing a node |
| [client-cost.md](client-cost.md) | The client's CPU time for each message |
| [client-failover.md](client-failover.md) | Finding a broker and a gateway that answer |
| [client-leg-credit.md](client-leg-credit.md) | Credit in both directions |
| [client-networks.md](client-networks.md) | Clients on laptops and behind proxies |
| [client-run-queue.md](client-run-queue.md) | Stalls inside the client's process |
| [client-stream.md](client-stream.md) | The client's stream |
| [cold-start.md](cold-start.md) | Starting the whole fleet at once |
| [connections-after-a-cut.md](connections-after-a-cut.md) | Connections that did not end after a gateway's loss or a cut |
| [control-message-overload.md](control-message-overload.md) | Repeats must not sustain an overload |
| [control-writes.md](control-writes.md) | How control nodes write to the store |
| [coverage.md](coverage.md) | When a gateway covers a host |
| [data-path.md](data-path.md) | Data path |
| [deterministic-simulation.md](deterministic-simulation.md) | One deterministic simulation for locations, handoffs, verdicts and leases |
| [directory-feed.md](directory-feed.md) | The directory feed |
| [event-loop-wait.md](event-loop-wait.md) | How an event loop waits |
| [failure-tests.md](failure-tests.md) | Testing the outcome table, and what it found |
| [failures-workload.md](failures-workload.md) | `failures.yaml` on one machine |
| [fallback-tickets.md](fallback-tickets.md) | Fallback tickets and the first reply |
| [fault-injection.md](fault-injection.md) | Injecting partitions and machine loss |
| [fleet-cost.md](fleet-cost.md) | A gateway's costs that follow the fleet's size |
| [fleet-on-one-machine.md](fleet-on-one-machine.md) | `gentrix.yaml` on one machine |
| [fleet-scale.md](fleet-scale.md) | The whole fleet on separate machines |
| [gateway-upgrade.md](gateway-upgrade.md) | Upgrading a gateway in place, and testing the deployment guide |
| [guest-resets.md](guest-resets.md) | Resetting a dead gateway's connections in the guest |
| [host-cost.md](host-cost.md) | What a host spends on a message, and the layout of its data path |
| [host-handoff.md](host-handoff.md) | Who holds a VM's epoch, and how an old host forwards |
| [hot-vm-resume.md](hot-vm-resume.md) | The resume of a VM with thousands of sessions |
| [hypervisor-stand-in.md](hypervisor-stand-in.md) | The hypervisor stand-in |
| [idle-sessions.md](idle-sessions.md) | What an idle session costs |
| [independent-check.md](independent-check.md) | The independent check |
| [isolation-tests.md](isolation-tests.md) | Testing coverage, isolation, clocks and disks on real processes |
| [large-ring-pool.md](large-ring-pool.md) | Pooling large queue buffers |
| [libvirt.md](libvirt.md) | Following stock libvirt domains |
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
| [one-engine.md](one-engine.md) | One engine |
| [operator-view.md](operator-view.md) | What an operator and a user are told |
| [packet-loss.md](packet-loss.md) | Stalls under packet loss |
| [path-mtu.md](path-mtu.md) | Finding a path's MTU |
| [path-window.md](path-window.md) | One window and one scheduler for each path |
| [performance-runs.md](performance-runs.md) | Runs of the benchmark and of the storm |
| [public-address-takeover.md](public-address-takeover.md) | Resetting clients that have no heartbeat |
| [published-services.md](published-services.md) | Published services: ports and the plain client leg |
| [qemu-handoff.md](qemu-handoff.md) | Following a QEMU migration |
| [reboot-safety.md](reboot-safety.md) | Deciding that a host may reboot |
| [receive-livelock.md](receive-livelock.md) | An overloaded loop must read before it retransmits |
| [request-limits.md](request-limits.md) | What one caller can make a node hold |
| [resume-latency.md](resume-latency.md) | Where the milliseconds of a resume go |
| [resume-preload.md](resume-preload.md) | Taking the last round trip out of a resume |
| [revocation.md](revocation.md) | Revocations and the login proof |
| [saturated-link.md](saturated-link.md) | Goodput on a saturated gateway link |
| [separate-users.md](separate-users.md) | Separate users, without pacing |
| [session-end.md](session-end.md) | A session's end as a state machine |
| [session-setup.md](session-setup.md) | The cost of opening a session |
| [shared-loop-thread.md](shared-loop-thread.md) | One thread for lightly loaded loops |
| [silent-guests.md](silent-guests.md) | Guests that lack a connection, and say nothing |
| [simulator-cost.md](simulator-cost.md) | Hundreds of processes on one machine |
| [split-client-hello.md](split-client-hello.md) | A split ClientHello made the gateway hold a client's last bytes |
| [ssh-connection-sharing.md](ssh-connection-sharing.md) | Shared SSH connections and tenants |
| [store-restart.md](store-restart.md) | Restarting a store member whose disk may be old |
| [store-rollback.md](store-rollback.md) | Decisions across a rollback of the store |
| [stream-deadlocks.md](stream-deadlocks.md) | Three ways in which a stream stopped |
| [strict-runner.md](strict-runner.md) | A runner that fails a broken product |
| [syn-gate.md](syn-gate.md) | Holding a SYN until a backup has its tuple |
| [test-change-review.md](test-change-review.md) | Review of changed tests |
| [verdict-load.md](verdict-load.md) | A verdict among slow hosts |
| [verdict-queries.md](verdict-queries.md) | The cost of learning a verdict |
| [verdict-quorums.md](verdict-quorums.md) | Who may declare a gateway dead |
| [vm-ownership.md](vm-ownership.md) | Who may state a VM's location |

## Bugs

| Entry | Subject |
| --- | --- |
| [bug-backup-to-dash.md](bug-backup-to-dash.md) | `ovgate backup - > FILE` succeeded without a backup in FILE |
| [bug-bridge-floods-session-bytes.md](bug-bridge-floods-session-bytes.md) | A bridge flooded session bytes while a TAP device had no filters |
| [bug-bytes-before-reset-dropped.md](bug-bytes-before-reset-dropped.md) | A reading client lost the bytes before a guest's reset |
| [bug-canceled-deadline-resets-sessions.md](bug-canceled-deadline-resets-sessions.md) | A canceled deadline still reset sessions |
| [bug-coalescing-hides-corruption.md](bug-coalescing-hides-corruption.md) | The agent hid corrupted bytes from the TCP checksum |
| [bug-complete-stream-lost-at-reset.md](bug-complete-stream-lost-at-reset.md) | The commands discarded a complete download at a later reset |
| [bug-connect-socket-false-eof.md](bug-connect-socket-false-eof.md) | `connect` on a TCP socket turned resets into EOF |
| [bug-cookie-request-repeats.md](bug-cookie-request-repeats.md) | A guest with SYN cookies read one request several times |
| [bug-damaged-replica-spreads.md](bug-damaged-replica-spreads.md) | One damaged disk destroyed or changed all three replicas |
| [bug-deleted-token-still-writes.md](bug-deleted-token-still-writes.md) | A deleted token still wrote |
| [bug-domain-restored-paused.md](bug-domain-restored-paused.md) | A domain that was restored paused was never attached |
| [bug-download-lost-after-guest-close.md](bug-download-lost-after-guest-close.md) | A migration truncated a download that its guest had closed |
| [bug-duplicate-syn-after-handoff.md](bug-duplicate-syn-after-handoff.md) | A duplicate SYN broke a half-closed session after an aborted migration |
| [bug-early-data-blames-gateway.md](bug-early-data-blames-gateway.md) | `ssh` to a filtered port reported `gateway_lost` |
| [bug-early-host-timeout.md](bug-early-host-timeout.md) | The host timeout counted silence from before a VM's arrival |
| [bug-empty-and-octal-flags.md](bug-empty-and-octal-flags.md) | `--allow ""` admitted every source, and `--port 0022` meant 18 |
| [bug-forward-changes-scope.md](bug-forward-changes-scope.md) | `forward` followed a name into another tenant or cluster |
| [bug-forward-dropped-complete-upload.md](bug-forward-dropped-complete-upload.md) | `forward` dropped an upload that was written during a long pause |
| [bug-forward-lost-late-reply.md](bug-forward-lost-late-reply.md) | `forward` lost the end of a reply that was read late |
| [bug-frozen-agent-and-reused-tap-device.md](bug-frozen-agent-and-reused-tap-device.md) | A frozen agent gave a destroyed VM's bytes to the next VM |
| [bug-frozen-backup-resets-successor.md](bug-frozen-backup-resets-successor.md) | Open: a frozen backup resets a healthy gateway's published sessions |
| [bug-full-store-refuses-writes.md](bug-full-store-refuses-writes.md) | Tenants filled the store, which then refused all writes permanently |
| [bug-guest-fragmentation-needed.md](bug-guest-fragmentation-needed.md) | A guest's ICMP "fragmentation needed" was ignored |
| [bug-held-datagrams-after-wrap.md](bug-held-datagrams-after-wrap.md) | Held datagrams replaced bytes 4 GiB later |
| [bug-invalid-certificate-escapes-removal.md](bug-invalid-certificate-escapes-removal.md) | A host with an invalid certificate escaped its removal |
| [bug-keepalive-after-half-close.md](bug-keepalive-after-half-close.md) | The keepalive came too late for a guest's firewall |
| [bug-listener-closed-in-handshake.md](bug-listener-closed-in-handshake.md) | A listener that closed during a handshake left its client hanging |
| [bug-longer-route-with-smaller-mtu.md](bug-longer-route-with-smaller-mtu.md) | A longer route with a smaller MTU stalled downloads |
| [bug-lost-external-store.md](bug-lost-external-store.md) | Running control nodes accepted an external etcd that had lost their records |
| [bug-member-blocks-token-deletion.md](bug-member-blocks-token-deletion.md) | A member could keep its admin from deleting tokens |
| [bug-partial-tenant-deletion-unavailable.md](bug-partial-tenant-deletion-unavailable.md) | A partial tenant deletion answered `unavailable` |
| [bug-probe-after-snapshot-revert.md](bug-probe-after-snapshot-revert.md) | A reverted guest read a probe's zero byte, and its session hung |
| [bug-probe-shifts-cookie-stream.md](bug-probe-shifts-cookie-stream.md) | A tail loss probe removed the first byte of a request |
| [bug-proxy-truncated-download.md](bug-proxy-truncated-download.md) | Behind a proxy, a half-closed download lost its end |
| [bug-published-small-writes-stall.md](bug-published-small-writes-stall.md) | Open: a published client's small writes stall after a migration |
| [bug-published-upload-lost-after-close.md](bug-published-upload-lost-after-close.md) | A published client's upload was discarded after its close |
| [bug-reboot-safe-without-libvirt.md](bug-reboot-safe-without-libvirt.md) | A host with a running domain was "safe to reboot" |
| [bug-reboot-waits-for-suspended-vm.md](bug-reboot-waits-for-suspended-vm.md) | `wait-reboot-safe` waited for a suspended VM that had left |
| [bug-recorder-stalls.md](bug-recorder-stalls.md) | The independent check counted its own delays as stalls |
| [bug-removal-exceeds-one-transaction.md](bug-removal-exceeds-one-transaction.md) | A gateway that had restarted often could not be revoked |
| [bug-removal-of-a-migration-source.md](bug-removal-of-a-migration-source.md) | A plain removal revoked the owner of a paused VM |
| [bug-removed-node-still-writes.md](bug-removed-node-still-writes.md) | A removed gateway registered again |
| [bug-repeated-credit-release.md](bug-repeated-credit-release.md) | A short outage reset idle sessions for releasing too much credit |
| [bug-repeated-drain-drops-deadline.md](bug-repeated-drain-drops-deadline.md) | A repeated drain dropped its deadline |
| [bug-reset-from-a-middlebox.md](bug-reset-from-a-middlebox.md) | Any RST counted as proof of a reset |
| [bug-restore-readmits-removed-nodes.md](bug-restore-readmits-removed-nodes.md) | A restore on new machines readmitted removed nodes |
| [bug-restore-reassigns-public-port.md](bug-restore-reassigns-public-port.md) | A restore gave a public port to its former tenant |
| [bug-restore-resets-libvirt-sessions.md](bug-restore-resets-libvirt-sessions.md) | A restore reset the sessions of running libvirt domains |
| [bug-reused-tap-device.md](bug-reused-tap-device.md) | Sessions reached the next VM on a reused TAP device |
| [bug-second-descriptor-on-api-connection.md](bug-second-descriptor-on-api-connection.md) | A second attachment on one API connection got the first VM's device |
| [bug-short-log-drops-writes.md](bug-short-log-drops-writes.md) | A single member with a damaged log dropped every write |
| [bug-signal-false-eof.md](bug-signal-false-eof.md) | A signal to a job ended its truncated upload with EOF |
| [bug-ssh-alias-shared-connection.md](bug-ssh-alias-shared-connection.md) | An ssh alias ran its command in the previous tenant |
| [bug-ssh-alias-with-suffix.md](bug-ssh-alias-with-suffix.md) | An alias named VM.ovgate ignored its HostName |
| [bug-ssh-block-changes-other-hosts.md](bug-ssh-block-changes-other-hosts.md) | `config-ssh` changed the settings of other hosts |
| [bug-store-connections.md](bug-store-connections.md) | The store stayed down after an outage between its members |
| [bug-store-uses-proxy.md](bug-store-uses-proxy.md) | The store dialed its members through HTTPS_PROXY |
| [bug-unrepaired-tap-filters.md](bug-unrepaired-tap-filters.md) | A replugged interface or a deleted qdisc was not repaired |
| [bug-window-probes-end-sessions.md](bug-window-probes-end-sessions.md) | Open: a client's outage ends its session after 28 s |
| [bug-write-without-audit-record.md](bug-write-without-audit-record.md) | A write committed without an audit record |
