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
| [bug-abort-after-a-complete-stream.md](bug-abort-after-a-complete-stream.md) | `AbortAfterWrites` after `CloseWrite` resets nothing |
| [bug-abort-of-a-return-migration.md](bug-abort-of-a-return-migration.md) | An aborted migration to the previous host hung without a control plane |
| [bug-abort-refused-after-cancel.md](bug-abort-refused-after-cancel.md) | The source refused an Abort that the API allows |
| [bug-aborted-socket-takes-datagrams.md](bug-aborted-socket-takes-datagrams.md) | `ss -K` left an agent ready, but it received nothing |
| [bug-agent-needs-more-capabilities.md](bug-agent-needs-more-capabilities.md) | An agent with the documented capabilities of 4926c63 attached no guest |
| [bug-alias-check-ignores-command-line.md](bug-alias-check-ignores-command-line.md) | The alias check overrode a `HostName` that names no VM |
| [bug-assumed-lost-member-runs.md](bug-assumed-lost-member-runs.md) | A member that was assumed lost kept running |
| [bug-attach-ignores-its-device.md](bug-attach-ignores-its-device.md) | Attach succeeded with a device that did not serve the VM |
| [bug-backend-removal-ignores-unknown-name.md](bug-backend-removal-ignores-unknown-name.md) | `service backend remove` succeeded for a mistyped name |
| [bug-backup-to-dash.md](bug-backup-to-dash.md) | `ovgate backup - > FILE` succeeded without a backup in FILE |
| [bug-bbr-stall-after-lossy-resume.md](bug-bbr-stall-after-lossy-resume.md) | A guest with BBR stalls after a migration during heavy loss |
| [bug-blocked-port-stays-offered.md](bug-blocked-port-stays-offered.md) | A gateway with a blocked port stays in the offers |
| [bug-both-sides-issue-verdicts.md](bug-both-sides-issue-verdicts.md) | Both sides of a partition issued verdicts |
| [bug-bridge-entry-hides-api-port.md](bug-bridge-entry-hides-api-port.md) | The bridge's FDB entry hid a port of the host API |
| [bug-bridge-floods-session-bytes.md](bug-bridge-floods-session-bytes.md) | A bridge flooded session bytes while a TAP device had no filters |
| [bug-busy-sessions-on-losing-side.md](bug-busy-sessions-on-losing-side.md) | Busy sessions outlived their gateway's verdict on a partition's losing side |
| [bug-bytes-before-reset-dropped.md](bug-bytes-before-reset-dropped.md) | A reading client lost the bytes before a guest's reset |
| [bug-canceled-deadline-resets-sessions.md](bug-canceled-deadline-resets-sessions.md) | A canceled deadline still reset sessions |
| [bug-check-expects-isolated-gateway-to-survive.md](bug-check-expects-isolated-gateway-to-survive.md) | The independent check expects an isolated gateway to survive |
| [bug-client-tests-fail-under-load.md](bug-client-tests-fail-under-load.md) | Two client tests failed on busy cores |
| [bug-client-tests-need-fast-handshakes.md](bug-client-tests-need-fast-handshakes.md) | Three client tests depended on fast handshakes |
| [bug-close-stalls-http-transport.md](bug-close-stalls-http-transport.md) | With net/http, one paused VM stalled the requests to every VM |
| [bug-closed-sender-starved-of-credit.md](bug-closed-sender-starved-of-credit.md) | A closed sender's upload was lost between two credits |
| [bug-coalescing-hides-corruption.md](bug-coalescing-hides-corruption.md) | The agent hid corrupted bytes from the TCP checksum |
| [bug-compaction-panics-at-damaged-key.md](bug-compaction-panics-at-damaged-key.md) | A compaction panics at a damaged key |
| [bug-compaction-test-measures-throughput.md](bug-compaction-test-measures-throughput.md) | The test of compaction by growth measured the machine's throughput |
| [bug-complete-stream-lost-at-reset.md](bug-complete-stream-lost-at-reset.md) | The commands discarded a complete download at a later reset |
| [bug-conformance-test-aborts-a-close.md](bug-conformance-test-aborts-a-close.md) | The client's conformance test aborted a Close |
| [bug-connect-as-init-ignored-signals.md](bug-connect-as-init-ignored-signals.md) | As a container's first process, `connect` ignored signals |
| [bug-connect-gives-up-stdin.md](bug-connect-gives-up-stdin.md) | `connect` gave up stdin 5 s after the guest's half-close |
| [bug-connect-socket-false-eof.md](bug-connect-socket-false-eof.md) | `connect` on a TCP socket turned resets into EOF |
| [bug-connection-after-qemu-offer.md](bug-connection-after-qemu-offer.md) | A QEMU guest kept a dead gateway's connection that was opened after the offer |
| [bug-control-path-too-long.md](bug-control-path-too-long.md) | The scoped `ControlPath` could be too long |
| [bug-cookie-request-before-unread-abort.md](bug-cookie-request-before-unread-abort.md) | A request is read twice before the agent has read the guest's abort |
| [bug-cookie-request-repeats.md](bug-cookie-request-repeats.md) | A guest with SYN cookies read one request several times |
| [bug-copied-hint-takes-handshakes.md](bug-copied-hint-takes-handshakes.md) | A copied hint took all of a tenant's handshakes |
| [bug-cut-off-gateway-keeps-publication.md](bug-cut-off-gateway-keeps-publication.md) | A gateway without the control plane kept admitting published clients (open) |
| [bug-damaged-record-ignored.md](bug-damaged-record-ignored.md) | A record that did not decode was ignored |
| [bug-damaged-replica-spreads.md](bug-damaged-replica-spreads.md) | One damaged disk destroyed or changed all three replicas |
| [bug-damaged-revision-changes-outcome.md](bug-damaged-revision-changes-outcome.md) | A damaged revision made one member skip a confirmed write |
| [bug-dead-gateways-stored-again.md](bug-dead-gateways-stored-again.md) | Dead gateways were stored again after their retention |
| [bug-dead-incarnation-offered.md](bug-dead-incarnation-offered.md) | Brokers offered an incarnation that had a verdict |
| [bug-dead-name-server.md](bug-dead-name-server.md) | A slow or dead name server stopped dials and resets |
| [bug-delayed-confirmation-condemns-gateway.md](bug-delayed-confirmation-condemns-gateway.md) | A delayed confirmation caused a verdict on a healthy gateway |
| [bug-delete-misses-stopping-domain.md](bug-delete-misses-stopping-domain.md) | `vm delete` exited with 0 and kept the VM |
| [bug-deleted-session-stays-open.md](bug-deleted-session-stays-open.md) | A deleted session stayed open for a slow reader |
| [bug-deleted-token-still-writes.md](bug-deleted-token-still-writes.md) | A deleted token still wrote |
| [bug-deletion-after-unused-offer.md](bug-deletion-after-unused-offer.md) | After an unused offer, both hosts refused to delete a VM |
| [bug-deletion-before-the-stop-event.md](bug-deletion-before-the-stop-event.md) | A deletion on a frozen source ended a living VM |
| [bug-deletion-on-the-source.md](bug-deletion-on-the-source.md) | A deletion on a migration's source ended a living VM |
| [bug-deletions-ignore-tenant-flag.md](bug-deletions-ignore-tenant-flag.md) | Two deletions ignored an operator's `--tenant` |
| [bug-dial-returns-to-dead-offer.md](bug-dial-returns-to-dead-offer.md) | A dial spent its time on a dead gateway with void tickets |
| [bug-docs-contradictions.md](bug-docs-contradictions.md) | The documentation contradicted itself |
| [bug-domain-restored-paused.md](bug-domain-restored-paused.md) | A domain that was restored paused was never attached |
| [bug-download-cut-off-after-failure.md](bug-download-cut-off-after-failure.md) | A complete download was cut off 30 s after a failure |
| [bug-download-lost-after-guest-close.md](bug-download-lost-after-guest-close.md) | A migration truncated a download that its guest had closed |
| [bug-drain-in-short-outage.md](bug-drain-in-short-outage.md) | A drain during a short outage was reported as `gateway_lost` |
| [bug-drain-of-losing-side.md](bug-drain-of-losing-side.md) | A drain did not hold on a partition's losing side |
| [bug-dropped-audit-record.md](bug-dropped-audit-record.md) | A full log queue lost a write's audit record |
| [bug-duplicate-matches-syn-cookie.md](bug-duplicate-matches-syn-cookie.md) | A duplicated datagram matched a SYN cookie |
| [bug-duplicate-syn-after-handoff.md](bug-duplicate-syn-after-handoff.md) | A duplicate SYN broke a half-closed session after an aborted migration |
| [bug-early-data-blames-gateway.md](bug-early-data-blames-gateway.md) | `ssh` to a filtered port reported `gateway_lost` |
| [bug-early-host-timeout.md](bug-early-host-timeout.md) | The host timeout counted silence from before a VM's arrival |
| [bug-empty-and-octal-flags.md](bug-empty-and-octal-flags.md) | `--allow ""` admitted every source, and `--port 0022` meant 18 |
| [bug-end-after-unsaved-arrival.md](bug-end-after-unsaved-arrival.md) | A domain's end was missed after an unsaved or unseen arrival |
| [bug-ended-port-quarantine-repeats.md](bug-ended-port-quarantine-repeats.md) | A gateway repeated a public port's quarantine |
| [bug-equal-mac-refuses-deletion.md](bug-equal-mac-refuses-deletion.md) | Another guest's MAC address refuses a deletion |
| [bug-external-restore-unnoticed.md](bug-external-restore-unnoticed.md) | A quick restore of an external etcd went unnoticed |
| [bug-failed-start-closes-public-ports.md](bug-failed-start-closes-public-ports.md) | A gateway in a restart loop closed the other's public ports |
| [bug-failure-workloads-break-promises.md](bug-failure-workloads-break-promises.md) | The failure workloads break promises on one machine |
| [bug-false-address-change.md](bug-false-address-change.md) | A NAT with several addresses caused a false "address has changed" |
| [bug-faulty-external-member.md](bug-faulty-external-member.md) | One faulty member of an external etcd stopped a broker, or most writes |
| [bug-first-bytes-get-no-repair.md](bug-first-bytes-get-no-repair.md) | A guest's first bytes get no timer repair (open) |
| [bug-flushed-bridge-rule.md](bug-flushed-bridge-rule.md) | A restart did not restore a flushed bridge rule |
| [bug-former-host-takes-domain.md](bug-former-host-takes-domain.md) | A domain's former host could take it at any later time |
| [bug-former-members-count.md](bug-former-members-count.md) | Former members counted in verdict quorums |
| [bug-forward-changes-scope.md](bug-forward-changes-scope.md) | `forward` followed a name into another tenant or cluster |
| [bug-forward-discards-without-limit.md](bug-forward-discards-without-limit.md) | `forward` discards a guest's stream without limit |
| [bug-forward-dropped-complete-upload.md](bug-forward-dropped-complete-upload.md) | `forward` dropped an upload that was written during a long pause |
| [bug-forward-handles-ignored-sigint.md](bug-forward-handles-ignored-sigint.md) | `forward` handled an ignored SIGINT |
| [bug-forward-keeps-brokers.md](bug-forward-keeps-brokers.md) | A running `forward` kept the previous brokers |
| [bug-forward-keeps-closed-session.md](bug-forward-keeps-closed-session.md) | `forward` keeps the session of a closed program |
| [bug-forward-lost-late-reply.md](bug-forward-lost-late-reply.md) | `forward` lost the end of a reply that was read late |
| [bug-freeze-before-a-write.md](bug-freeze-before-a-write.md) | An agent that was frozen before a write could give a batch to the next VM |
| [bug-frozen-agent-and-reused-tap-device.md](bug-frozen-agent-and-reused-tap-device.md) | A frozen agent gave a destroyed VM's bytes to the next VM |
| [bug-frozen-backup-resets-successor.md](bug-frozen-backup-resets-successor.md) | A frozen backup reset a healthy gateway's published sessions |
| [bug-frozen-broker-old-report.md](bug-frozen-broker-old-report.md) | A frozen broker took an old report for a new one |
| [bug-full-store-refuses-writes.md](bug-full-store-refuses-writes.md) | Tenants filled the store, which then refused all writes permanently |
| [bug-guest-backoff-not-repaired.md](bug-guest-backoff-not-repaired.md) | A default Linux guest waited for its backed-off timer |
| [bug-guest-flood.md](bug-guest-flood.md) | Guests without a session stalled other tenants |
| [bug-guest-fragmentation-needed.md](bug-guest-fragmentation-needed.md) | A guest's ICMP "fragmentation needed" was ignored |
| [bug-handoff-without-epoch.md](bug-handoff-without-epoch.md) | Pause returned a handoff with epoch 0 |
| [bug-handshake-after-one-way-cut.md](bug-handshake-after-one-way-cut.md) | A handshake waited for gVisor's next SYN-ACK |
| [bug-health-checks-use-up-ports.md](bug-health-checks-use-up-ports.md) | One tenant's health checks used up a gateway's ports |
| [bug-heartbeats-postpone-reset.md](bug-heartbeats-postpone-reset.md) | A gateway's own heartbeats postponed a guest's reset |
| [bug-held-datagrams-after-wrap.md](bug-held-datagrams-after-wrap.md) | Held datagrams replaced bytes 4 GiB later |
| [bug-host-removal-test-counts-both-directions.md](bug-host-removal-test-counts-both-directions.md) | The test of a host's removal counted the guest's own retransmissions |
| [bug-hung-neighbors-stall-migration.md](bug-hung-neighbors-stall-migration.md) | Hung domains stalled another domain's arrival |
| [bug-icmp-errors-reach-the-application.md](bug-icmp-errors-reach-the-application.md) | The repair's ICMP errors fail a socket with IP_RECVERR |
| [bug-idle-domain-listed-as-running.md](bug-idle-domain-listed-as-running.md) | An idle domain was listed as running after a restore |
| [bug-import-after-deletion.md](bug-import-after-deletion.md) | A domain that was imported again stayed unreachable for 5 minutes |
| [bug-import-before-renumbering.md](bug-import-before-renumbering.md) | A VM was unreachable if its host's endpoint changed between its import and its start |
| [bug-import-revives-deleted-id.md](bug-import-revives-deleted-id.md) | An import revives a deleted VM's ID after an hour |
| [bug-import-starves.md](bug-import-starves.md) | Writes at another control node starved an import |
| [bug-included-ssh-block.md](bug-included-ssh-block.md) | An included block missed the aliases of `ssh -F FILE` |
| [bug-independent-check-without-cpu-time.md](bug-independent-check-without-cpu-time.md) | The independent check fails on a machine short of CPU time |
| [bug-interrupted-ca-steps.md](bug-interrupted-ca-steps.md) | Interrupted `ca` steps were wrong or could not be repeated |
| [bug-invalid-certificate-escapes-removal.md](bug-invalid-certificate-escapes-removal.md) | A host with an invalid certificate escaped its removal |
| [bug-keepalive-after-half-close.md](bug-keepalive-after-half-close.md) | The keepalive came too late for a guest's firewall |
| [bug-kernel-ends-sessions.md](bug-kernel-ends-sessions.md) | A gateway's kernel ended sessions before the client timeout |
| [bug-key-exchange-without-slot.md](bug-key-exchange-without-slot.md) | A client could have its key exchange computed without a slot |
| [bug-kill-crashes-libvirtd.md](bug-kill-crashes-libvirtd.md) | A SIGKILL of the agent could crash libvirtd 9.0 |
| [bug-large-listing-test-times-out.md](bug-large-listing-test-times-out.md) | The store's tests with large requests timed out |
| [bug-large-log-blocks-copies.md](bug-large-log-blocks-copies.md) | No member could copy a replica with a large log |
| [bug-last-bytes-on-persistent-device.md](bug-last-bytes-on-persistent-device.md) | A guest's last bytes were lost on a persistent TAP device |
| [bug-last-message-before-abort.md](bug-last-message-before-abort.md) | `forward` lost the last message before a local RST |
| [bug-last-message-before-client-reset.md](bug-last-message-before-client-reset.md) | A published client's last message was lost before its RST |
| [bug-late-attach-replaces-device.md](bug-late-attach-replaces-device.md) | A late Attach gave a session's bytes to another guest |
| [bug-late-call-after-cancel.md](bug-late-call-after-cancel.md) | A Prepare or Resume that had timed out took effect after Cancel |
| [bug-late-confirmations.md](bug-late-confirmations.md) | Hosts that answered over 1 s late prevented a verdict |
| [bug-late-registration-delays-verdict.md](bug-late-registration-delays-verdict.md) | A late registration delayed a verdict |
| [bug-late-resets-after-a-guests-fin.md](bug-late-resets-after-a-guests-fin.md) | Delivering complete streams had delayed or hidden failures |
| [bug-less-strict-checks.md](bug-less-strict-checks.md) | Failures were answered in the simulator, a test and the checkers |
| [bug-libvirt-test-races-the-agents.md](bug-libvirt-test-races-the-agents.md) | TestLibvirt raced the agents |
| [bug-listed-witnesses-lost.md](bug-listed-witnesses-lost.md) | A client hung if its five witnesses failed with its gateway |
| [bug-listener-closed-in-handshake.md](bug-listener-closed-in-handshake.md) | A listener that closed during a handshake left its client hanging |
| [bug-login-after-ca-replacement.md](bug-login-after-ca-replacement.md) | `login` refused valid tokens after a replacement of the CA |
| [bug-login-keeps-tenant.md](bug-login-keeps-tenant.md) | `login` kept the previous tenant |
| [bug-long-round-trip.md](bug-long-round-trip.md) | A round trip of 2 s stopped all new sessions |
| [bug-longer-route-with-smaller-mtu.md](bug-longer-route-with-smaller-mtu.md) | A longer route with a smaller MTU stalled downloads |
| [bug-lost-external-store.md](bug-lost-external-store.md) | Running control nodes accepted an external etcd that had lost their records |
| [bug-member-blocks-token-deletion.md](bug-member-blocks-token-deletion.md) | A member could keep its admin from deleting tokens |
| [bug-message-lost-before-local-reset.md](bug-message-lost-before-local-reset.md) | `forward` lost the message before a local reset |
| [bug-migration-after-missed-placement.md](bug-migration-after-missed-placement.md) | A migration right after a placement stranded the VM |
| [bug-missed-end-of-a-domain.md](bug-missed-end-of-a-domain.md) | A domain's end was missed right after its start, or during a migration |
| [bug-move-without-grants.md](bug-move-without-grants.md) | A move was unprovable after a restart of every node |
| [bug-new-bridge-floods-session-bytes.md](bug-new-bridge-floods-session-bytes.md) | A bridge that no agent had seen flooded session bytes |
| [bug-offer-key-in-xml.md](bug-offer-key-in-xml.md) | A host that has read a domain's XML can take its packets |
| [bug-offline-during-ca-replacement.md](bug-offline-during-ca-replacement.md) | A client that was offline during a CA replacement accepted no verdict |
| [bug-old-definition-and-agent-outage.md](bug-old-definition-and-agent-outage.md) | An old definition stranded a domain if an agent missed a cancelled migration |
| [bug-old-disk-repeats-deletion.md](bug-old-disk-repeats-deletion.md) | An agent's old disk deletes a VM that has a deleted VM's ID |
| [bug-old-gateway-relays-for-removed-host.md](bug-old-gateway-relays-for-removed-host.md) | A gateway of 0.1.0 relays for a removed host |
| [bug-one-way-cut-from-backups.md](bug-one-way-cut-from-backups.md) | A one-way cut dropped public SYNs, or cost the backups their lists |
| [bug-operator-request-exhausts-memory.md](bug-operator-request-exhausts-memory.md) | An operator's request could exhaust a control node's memory |
| [bug-operator-token-ignores-tenant.md](bug-operator-token-ignores-tenant.md) | `token create --tenant` gave a token for the whole fleet |
| [bug-other-process-gets-grant.md](bug-other-process-gets-grant.md) | A refused attachment got a grant |
| [bug-outage-inflates-guest-timeout.md](bug-outage-inflates-guest-timeout.md) | An agent's outage inflated a guest's timeout |
| [bug-paced-backlog-after-migration.md](bug-paced-backlog-after-migration.md) | Pacing held back the backlog of a migration |
| [bug-partial-tenant-deletion-unavailable.md](bug-partial-tenant-deletion-unavailable.md) | A partial tenant deletion answered `unavailable` |
| [bug-paused-guest-disowned.md](bug-paused-guest-disowned.md) | The status called a paused guest missing |
| [bug-paused-start-keeps-id.md](bug-paused-start-keeps-id.md) | A paused start keeps the ID of a crashed run |
| [bug-paused-vm-without-coverage.md](bug-paused-vm-without-coverage.md) | A paused VM counted as covered although its host was unheard |
| [bug-placement-keeps-old-signature.md](bug-placement-keeps-old-signature.md) | A restored store refused the placements of a replaced signer |
| [bug-port-uses-lost-with-gateways.md](bug-port-uses-lost-with-gateways.md) | A public port lost its quarantine if no gateway process outlived a restore |
| [bug-post-copy-with-a-used-offer.md](bug-post-copy-with-a-used-offer.md) | A post-copy migration stalled until its end if the source had not replaced the offer |
| [bug-probe-after-snapshot-revert.md](bug-probe-after-snapshot-revert.md) | A reverted guest read a probe's zero byte, and its session hung |
| [bug-probe-matches-a-cookie.md](bug-probe-matches-a-cookie.md) | A probe after a guest's FIN opened another socket |
| [bug-probe-shifts-cookie-stream.md](bug-probe-shifts-cookie-stream.md) | A tail loss probe removed the first byte of a request |
| [bug-proxy-truncated-download.md](bug-proxy-truncated-download.md) | Behind a proxy, a half-closed download lost its end |
| [bug-published-client-timeout-is-late.md](bug-published-client-timeout-is-late.md) | A published client's timeout comes a tenth late |
| [bug-published-client-without-reset.md](bug-published-client-without-reset.md) | Partly open: a published client got no reset after a long absence, or after a SYN flood |
| [bug-published-connect-timeout.md](bug-published-connect-timeout.md) | A connected published client was reset while its guest did not answer |
| [bug-published-download-after-outage.md](bug-published-download-after-outage.md) | A published download resumed 24 s after its client's network returned |
| [bug-published-losing-side.md](bug-published-losing-side.md) | Published clients hung when their gateway lost a partition |
| [bug-published-small-writes-stall.md](bug-published-small-writes-stall.md) | A published client's small writes stalled after a migration |
| [bug-published-upload-lost-after-close.md](bug-published-upload-lost-after-close.md) | A published client's upload was discarded after its close |
| [bug-reboot-check-treated-as-mutation.md](bug-reboot-check-treated-as-mutation.md) | A lost broker ended `host wait-reboot-safe` |
| [bug-reboot-safe-without-libvirt.md](bug-reboot-safe-without-libvirt.md) | A host with a running domain was "safe to reboot" |
| [bug-reboot-waits-for-suspended-vm.md](bug-reboot-waits-for-suspended-vm.md) | `wait-reboot-safe` waited for a suspended VM that had left |
| [bug-receipt-deletes-running-vm.md](bug-receipt-deletes-running-vm.md) | An old stop receipt deleted a running VM |
| [bug-receipt-stops-later-run.md](bug-receipt-stops-later-run.md) | Stop receipts stopped a later run, or were not applied |
| [bug-recorder-stalls.md](bug-recorder-stalls.md) | The independent check counted its own delays as stalls |
| [bug-records-displace-connections.md](bug-records-displace-connections.md) | The agent's records of ended connections displaced the live ones |
| [bug-recovery-after-missed-placement.md](bug-recovery-after-missed-placement.md) | A restated pause refused the hypervisor's recovery |
| [bug-refusals-outlast-overload.md](bug-refusals-outlast-overload.md) | Refusals could outlast an overload without end |
| [bug-refused-connect-left-linger.md](bug-refused-connect-left-linger.md) | A refused `connect` truncated the next command's output |
| [bug-refusing-backend-dropped.md](bug-refusing-backend-dropped.md) | A published client waited for a silent backend while another one answered |
| [bug-removal-exceeds-one-transaction.md](bug-removal-exceeds-one-transaction.md) | A gateway that had restarted often could not be revoked |
| [bug-removal-of-a-migration-source.md](bug-removal-of-a-migration-source.md) | A plain removal revoked the owner of a paused VM |
| [bug-removal-takes-the-majority.md](bug-removal-takes-the-majority.md) | A forced removal took the store's majority away |
| [bug-removed-control-node-stays-in-use.md](bug-removed-control-node-stays-in-use.md) | A removed control node of an external etcd stayed in use |
| [bug-removed-node-still-writes.md](bug-removed-node-still-writes.md) | A removed gateway registered again |
| [bug-reordered-syns.md](bug-reordered-syns.md) | Reordered SYNs stalled a handshake with an idle Linux listener |
| [bug-reordering-collapses-uploads.md](bug-reordering-collapses-uploads.md) | Reordering collapsed the gateway's congestion window |
| [bug-repair-sample-discarded.md](bug-repair-sample-discarded.md) | BBR kept its low rate after a repair |
| [bug-repairs-saturate-returning-hosts.md](bug-repairs-saturate-returning-hosts.md) | The repairs after a cut saturated the returning hosts' link |
| [bug-repeated-credit-release.md](bug-repeated-credit-release.md) | A short outage reset idle sessions for releasing too much credit |
| [bug-repeated-drain-drops-deadline.md](bug-repeated-drain-drops-deadline.md) | A repeated drain dropped its deadline |
| [bug-repeated-import-resets-sessions.md](bug-repeated-import-resets-sessions.md) | A repeated import after a restore reset a domain's sessions |
| [bug-repeated-syn.md](bug-repeated-syn.md) | With delay, handshakes with a busy listener hung or lost their options |
| [bug-replaced-file-changes-owner.md](bug-replaced-file-changes-owner.md) | A replaced file changed its owner |
| [bug-replaced-ingress-range.md](bug-replaced-ingress-range.md) | A replaced ingress range ended sessions, and put their bytes on the bridge |
| [bug-replaced-member-has-no-gateways.md](bug-replaced-member-has-no-gateways.md) | A member at a new address heard no gateway |
| [bug-reset-after-a-local-handshake.md](bug-reset-after-a-local-handshake.md) | A published client on the gateway's machine was reset after its handshake (open) |
| [bug-reset-from-a-middlebox.md](bug-reset-from-a-middlebox.md) | Any RST counted as proof of a reset |
| [bug-restarted-agent-drops-queue.md](bug-restarted-agent-drops-queue.md) | A restarted agent dropped the frames that a guest had queued |
| [bug-restore-ends-first-run.md](bug-restore-ends-first-run.md) | A restore ended the first run of a domain that had migrated |
| [bug-restore-ends-idle-arrival.md](bug-restore-ends-idle-arrival.md) | A restore can end the run of an unfinished migration |
| [bug-restore-ignores-runs-of-idle-domain.md](bug-restore-ignores-runs-of-idle-domain.md) | A restore ignored the later runs of a domain that was shut off since the upgrade |
| [bug-restore-keeps-vm-deleted.md](bug-restore-keeps-vm-deleted.md) | A restore did not undo `vm delete` |
| [bug-restore-loses-domain-changes.md](bug-restore-loses-domain-changes.md) | A restore lost a libvirt domain's stop |
| [bug-restore-on-a-new-machine.md](bug-restore-on-a-new-machine.md) | A restored store did not start on a new machine |
| [bug-restore-panics-on-full-disk.md](bug-restore-panics-on-full-disk.md) | `ovgated restore` panicked on a full disk |
| [bug-restore-readmits-removed-nodes.md](bug-restore-readmits-removed-nodes.md) | A restore on new machines readmitted removed nodes |
| [bug-restore-reallocates-addresses.md](bug-restore-reallocates-addresses.md) | A restore allocated a running VM's VNI and address again |
| [bug-restore-reassigns-public-port.md](bug-restore-reassigns-public-port.md) | A restore gave a public port to its former tenant |
| [bug-restore-resets-libvirt-sessions.md](bug-restore-resets-libvirt-sessions.md) | A restore reset the sessions of running libvirt domains |
| [bug-restore-returns-domain-to-former-tenant.md](bug-restore-returns-domain-to-former-tenant.md) | A restore gave a domain to its former tenant |
| [bug-restore-skips-ingress-quarantine.md](bug-restore-skips-ingress-quarantine.md) | A restore skipped an ingress address's quarantine |
| [bug-resume-on-deleted-vms-device.md](bug-resume-on-deleted-vms-device.md) | Resume refused the device of a deleted VM |
| [bug-resumed-witness-delays-reset.md](bug-resumed-witness-delays-reset.md) | One witness's freeze delayed resets beyond 5 s |
| [bug-retired-ca-stays-trusted.md](bug-retired-ca-stays-trusted.md) | Nodes of a retired CA stayed trusted |
| [bug-retirement-revokes-unreachable-gateway.md](bug-retirement-revokes-unreachable-gateway.md) | `ca retire` revokes a renewed gateway that is cut off |
| [bug-reused-tap-device.md](bug-reused-tap-device.md) | Sessions reached the next VM on a reused TAP device |
| [bug-revoked-offer-needs-source.md](bug-revoked-offer-needs-source.md) | The revocation of an offer broke `virsh migrate --xml` without the source's agent |
| [bug-saturated-link-stalls.md](bug-saturated-link-stalls.md) | Stalls on a saturated or lossy gateway link |
| [bug-second-client-timeout.md](bug-second-client-timeout.md) | A guest that only wrote waited for a second client timeout |
| [bug-second-descriptor-on-api-connection.md](bug-second-descriptor-on-api-connection.md) | A second attachment on one API connection got the first VM's device |
| [bug-second-interface-gets-packets.md](bug-second-interface-gets-packets.md) | A guest's second interface got a session's packets |
| [bug-second-loss-delays-resets.md](bug-second-loss-delays-resets.md) | Resets took 5.7 s if the first backup failed too |
| [bug-second-pause-in-a-repair.md](bug-second-pause-in-a-repair.md) | A second pause broke the repair of a BBR guest |
| [bug-second-signal-skips-close-records.md](bug-second-signal-skips-close-records.md) | A gateway's second signal wrote no close records |
| [bug-short-log-drops-writes.md](bug-short-log-drops-writes.md) | A single member with a damaged log dropped every write |
| [bug-sighup-ends-daemon.md](bug-sighup-ends-daemon.md) | SIGHUP ended a daemon for good |
| [bug-signal-false-eof.md](bug-signal-false-eof.md) | A signal to a job ended its truncated upload with EOF |
| [bug-slow-disk-stalls-migration.md](bug-slow-disk-stalls-migration.md) | A slow disk stalled a libvirt migration |
| [bug-slow-guest-outlasts-tickles.md](bug-slow-guest-outlasts-tickles.md) | A slow guest outlasted its tickles |
| [bug-soak-stall-and-growth.md](bug-soak-stall-and-growth.md) | A soak had a stall, a late compaction and rising memory |
| [bug-ssh-alias-shared-connection.md](bug-ssh-alias-shared-connection.md) | An ssh alias ran its command in the previous tenant |
| [bug-ssh-alias-with-suffix.md](bug-ssh-alias-with-suffix.md) | An alias named VM.ovgate ignored its HostName |
| [bug-ssh-block-changes-other-hosts.md](bug-ssh-block-changes-other-hosts.md) | `config-ssh` changed the settings of other hosts |
| [bug-ssh-block-in-libraries.md](bug-ssh-block-in-libraries.md) | The ssh block sent every host of Net::SSH through ovgate |
| [bug-ssh-block-overrides-proxy.md](bug-ssh-block-overrides-proxy.md) | The ssh block ran a command in another tenant's VM |
| [bug-ssh-host-name-shares-connection.md](bug-ssh-host-name-shares-connection.md) | Two VMs with one `HostName` shared an ssh connection |
| [bug-stale-entry-drops-syns.md](bug-stale-entry-drops-syns.md) | A stale half-closed entry dropped every SYN on its port |
| [bug-stall-after-two-agent-restarts.md](bug-stall-after-two-agent-restarts.md) | Sessions stalled once after two restarts of an agent |
| [bug-status-omits-removed-hosts-vms.md](bug-status-omits-removed-hosts-vms.md) | `ovgate status` omitted a removed host's VMs |
| [bug-store-connections.md](bug-store-connections.md) | The store stayed down after an outage between its members |
| [bug-store-requests-to-revoked-key.md](bug-store-requests-to-revoked-key.md) | etcd still sent requests to a revoked key |
| [bug-store-tls.md](bug-store-tls.md) | The store's TLS ignored revocations and read half-written files |
| [bug-store-uses-proxy.md](bug-store-uses-proxy.md) | The store dialed its members through HTTPS_PROXY |
| [bug-success-after-lost-abort.md](bug-success-after-lost-abort.md) | A client got success minutes after its guest's lost abort |
| [bug-takeover-behind-connection-tracking.md](bug-takeover-behind-connection-tracking.md) | Strict connection tracking prevented the resets of published clients |
| [bug-tenant-limits-weakened.md](bug-tenant-limits-weakened.md) | The fix for a full store refused requests within the documented limits |
| [bug-test-session-lacks-its-client.md](bug-test-session-lacks-its-client.md) | A test's session lacked its client |
| [bug-tickles-of-hot-vm-late.md](bug-tickles-of-hot-vm-late.md) | A hot VM's last resets were late after a migration |
| [bug-tickles-restart-at-handoff.md](bug-tickles-restart-at-handoff.md) | Quick migrations kept a guest from being reset |
| [bug-token-vm-in-another-case.md](bug-token-vm-in-another-case.md) | A token for the VM `WEB` could not reach `web` |
| [bug-traffic-test-counts-connecting-session.md](bug-traffic-test-counts-connecting-session.md) | A test of the load generator failed on a busy machine |
| [bug-udp-segment-refused.md](bug-udp-segment-refused.md) | Messages were dropped where Linux refuses UDP_SEGMENT |
| [bug-unanswered-sessions-throttle-a-vm.md](bug-unanswered-sessions-throttle-a-vm.md) | Unanswered sessions throttled a VM's other downloads |
| [bug-unreachable-public-address.md](bug-unreachable-public-address.md) | A gateway without its public link, address or routes stayed in the DNS answers |
| [bug-unrepaired-tap-filters.md](bug-unrepaired-tap-filters.md) | A replugged interface or a deleted qdisc was not repaired |
| [bug-unseen-migration-loses-connections.md](bug-unseen-migration-loses-connections.md) | A migration during an agent's restart lost the list of connections |
| [bug-unused-spare-grant-lost.md](bug-unused-spare-grant-lost.md) | A domain that moved on before its spare grant was used became unreachable |
| [bug-unverified-replica-wins-a-tie.md](bug-unverified-replica-wins-a-tie.md) | An old member's damaged replica replaced two verified ones |
| [bug-upload-after-guest-half-close.md](bug-upload-after-guest-half-close.md) | An upload after the guest's half-close was lost behind its firewall |
| [bug-uuid-in-upper-case.md](bug-uuid-in-upper-case.md) | A domain whose UUID was imported in upper case was not attached |
| [bug-void-grant-strands-guest.md](bug-void-grant-strands-guest.md) | A guest ran on a host whose grant was void |
| [bug-waiting-clients-take-capacity.md](bug-waiting-clients-take-capacity.md) | The clients of a filtered backend took all of a gateway's sessions |
| [bug-watch-reads-damaged-record.md](bug-watch-reads-damaged-record.md) | A watch that was behind returned a damaged record |
| [bug-window-probes-end-sessions.md](bug-window-probes-end-sessions.md) | A client's outage ended its session after 28 s |
| [bug-withheld-heartbeats.md](bug-withheld-heartbeats.md) | Withheld heartbeats ended a healthy session with a short client timeout |
| [bug-write-without-audit-record.md](bug-write-without-audit-record.md) | A write committed without an audit record |
| [bug-wrong-code-behind-a-proxy.md](bug-wrong-code-behind-a-proxy.md) | Behind a proxy, a session that ends in an outage gets the wrong code |
| [bug-zeroed-log-tail-loses-writes.md](bug-zeroed-log-tail-loses-writes.md) | A single member lost confirmed writes to a zeroed sector near its log's end |
| [bug-zeros-after-sequence-wrap.md](bug-zeros-after-sequence-wrap.md) | An upload had eight zeros at offset 4 GiB |
