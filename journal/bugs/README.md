# Bugs

| Entry | Subject |
| --- | --- |
| [abandoned-dial-stays-open.md](abandoned-dial-stays-open.md) | A failed dial left the guest a silent connection for 12 hours |
| [abort-after-a-complete-stream.md](abort-after-a-complete-stream.md) | `AbortAfterWrites` after `CloseWrite` resets nothing |
| [abort-of-a-return-migration.md](abort-of-a-return-migration.md) | An aborted migration to the previous host hung without a control plane |
| [abort-refused-after-cancel.md](abort-refused-after-cancel.md) | The source refused an Abort that the API allows |
| [abort-waits-for-a-kernel-lock.md](abort-waits-for-a-kernel-lock.md) | An aborted migration resumed its VM seconds late while other network devices were deleted |
| [aborted-socket-takes-datagrams.md](aborted-socket-takes-datagrams.md) | `ss -K` left an agent ready, but it received nothing |
| [address-removed-before-resets.md](address-removed-before-resets.md) | An ending gateway left its published clients without a reset |
| [agent-needs-more-capabilities.md](agent-needs-more-capabilities.md) | An agent with the documented capabilities of 4926c63 attached no guest |
| [alias-check-ignores-command-line.md](alias-check-ignores-command-line.md) | The alias check overrode a `HostName` that names no VM |
| [assumed-lost-member-runs.md](assumed-lost-member-runs.md) | A member that was assumed lost kept running |
| [attach-ignores-its-device.md](attach-ignores-its-device.md) | Attach succeeded with a device that did not serve the VM |
| [backend-removal-ignores-unknown-name.md](backend-removal-ignores-unknown-name.md) | `service backend remove` succeeded for a mistyped name |
| [background-upgrade-waits-for-drain.md](background-upgrade-waits-for-drain.md) | `--replace --background` did not return after its new process got SIGTERM |
| [backoff-ends-with-its-process.md](backoff-ends-with-its-process.md) | Repeated commands keep the brokers' links saturated after a zone's loss |
| [backup-fails-beside-slow-disk.md](backup-fails-beside-slow-disk.md) | One in three backups fails while one member's disk is slow |
| [backup-to-dash.md](backup-to-dash.md) | `ovgate backup - > FILE` succeeded without a backup in FILE |
| [bandwidth-limit-exceeded.md](bandwidth-limit-exceeded.md) | Short or many sessions exceed `--max-mbit` |
| [bbr-stall-after-lossy-resume.md](bbr-stall-after-lossy-resume.md) | A guest with BBR stalls after a migration during heavy loss |
| [blocked-port-stays-offered.md](blocked-port-stays-offered.md) | A gateway with a blocked port stays in the offers |
| [both-sides-issue-verdicts.md](both-sides-issue-verdicts.md) | Both sides of a partition issued verdicts |
| [bridge-entry-hides-api-port.md](bridge-entry-hides-api-port.md) | The bridge's FDB entry hid a port of the host API |
| [bridge-floods-session-bytes.md](bridge-floods-session-bytes.md) | A bridge flooded session bytes while a TAP device had no filters |
| [busy-client-moved-without-ready.md](busy-client-moved-without-ready.md) | A drain moved a busy client to a gateway that it could not reach |
| [busy-sessions-on-losing-side.md](busy-sessions-on-losing-side.md) | Busy sessions outlived their gateway's verdict on a partition's losing side |
| [bytes-before-reset-dropped.md](bytes-before-reset-dropped.md) | A reading client lost the bytes before a guest's reset |
| [canceled-deadline-resets-sessions.md](canceled-deadline-resets-sessions.md) | A canceled deadline still reset sessions |
| [check-expects-isolated-gateway-to-survive.md](check-expects-isolated-gateway-to-survive.md) | The independent check expects an isolated gateway to survive |
| [check-resumes-a-vm-late.md](check-resumes-a-vm-late.md) | The check of restarted agents resumed VMs seconds late, and counted that as stalls |
| [client-killed-after-the-commit.md](client-killed-after-the-commit.md) | A client that was killed while it changed gateways lost its last bytes |
| [client-tests-fail-under-load.md](client-tests-fail-under-load.md) | Two client tests failed on busy cores |
| [client-tests-need-fast-handshakes.md](client-tests-need-fast-handshakes.md) | Three client tests depended on fast handshakes |
| [clock-skew-refuses-failovers.md](clock-skew-refuses-failovers.md) | A clock skew above a gateway's uptime made it refuse failovers |
| [close-record-of-failed-over-session.md](close-record-of-failed-over-session.md) | A lost gateway writes `session_close` for sessions that continue by failover |
| [close-stalls-http-transport.md](close-stalls-http-transport.md) | With net/http, one paused VM stalled the requests to every VM |
| [closed-client-leaves-a-later-abort.md](closed-client-leaves-a-later-abort.md) | After a change of the brokers, `forward` left its older sessions at the gateway |
| [closed-guest-survives-one-failover.md](closed-guest-survives-one-failover.md) | A session whose guest has closed survives only one failover, and none after a transfer during a pause |
| [closed-port-drops-syns-during-upgrade.md](closed-port-drops-syns-during-upgrade.md) | A port that closed during an upgrade in place dropped SYNs |
| [closed-program-upload-has-no-timeout.md](closed-program-upload-has-no-timeout.md) | A guest that only writes to a closed program is never reset |
| [closed-sender-starved-of-credit.md](closed-sender-starved-of-credit.md) | A closed sender's upload was lost between two credits |
| [closed-session-cannot-fail-over-with-older-peers.md](closed-session-cannot-fail-over-with-older-peers.md) | A closed session cannot fail over with a client or agent of 0.2.0 |
| [closed-session-cannot-fail-over.md](closed-session-cannot-fail-over.md) | After `Close`, a session whose guest writes cannot fail over, and its upload is cut off |
| [coalescing-hides-corruption.md](coalescing-hides-corruption.md) | The agent hid corrupted bytes from the TCP checksum |
| [commands-stay-on-control-node-without-reports.md](commands-stay-on-control-node-without-reports.md) | `gateway drain --wait` does not return, and `status` reports an outage, at a control node without the gateways' reports |
| [compaction-panics-at-damaged-key.md](compaction-panics-at-damaged-key.md) | A compaction panics at a damaged key |
| [compaction-test-measures-throughput.md](compaction-test-measures-throughput.md) | The test of compaction by growth measured the machine's throughput |
| [complete-stream-lost-at-reset.md](complete-stream-lost-at-reset.md) | The commands discarded a complete download at a later reset |
| [completed-sessions-fill-replay-budget.md](completed-sessions-fill-replay-budget.md) | Completed sessions fill a VM's replay budget, and a later failover fails |
| [conformance-test-aborts-a-close.md](conformance-test-aborts-a-close.md) | The client's conformance test aborted a Close |
| [connect-as-init-ignored-signals.md](connect-as-init-ignored-signals.md) | As a container's first process, `connect` ignored signals |
| [connect-exits-before-it-ends-its-dial.md](connect-exits-before-it-ends-its-dial.md) | `connect` exited without ending the session of its failed dial |
| [connect-gives-up-stdin.md](connect-gives-up-stdin.md) | `connect` gave up stdin 5 s after the guest's half-close |
| [connect-socket-false-eof.md](connect-socket-false-eof.md) | `connect` on a TCP socket turned resets into EOF |
| [connect-takes-silence-for-a-close.md](connect-takes-silence-for-a-close.md) | `connect` reset a half-closed guest that still read, and exited with 0 |
| [connection-after-qemu-offer.md](connection-after-qemu-offer.md) | A QEMU guest kept a dead gateway's connection that was opened after the offer |
| [consent-outlasts-id-token.md](consent-outlasts-id-token.md) | A browser login fails if the consent page outlasts the ID token |
| [control-node-exits-without-descriptors.md](control-node-exits-without-descriptors.md) | A control node exited at its first lack of descriptors |
| [control-path-too-long.md](control-path-too-long.md) | The scoped `ControlPath` could be too long |
| [cookie-request-before-unread-abort.md](cookie-request-before-unread-abort.md) | A request is read twice before the agent has read the guest's abort |
| [cookie-request-repeats.md](cookie-request-repeats.md) | A guest with SYN cookies read one request several times |
| [cookies-on-a-published-port.md](cookies-on-a-published-port.md) | A full SYN queue on a published port repeats, shortens or hangs streams |
| [copied-hint-takes-handshakes.md](copied-hint-takes-handshakes.md) | A copied hint took all of a tenant's handshakes |
| [create-store-leaves-files-to-root.md](create-store-leaves-files-to-root.md) | After `ovgated create-store`, a control node with its own user does not start |
| [cut-off-gateway-keeps-publication.md](cut-off-gateway-keeps-publication.md) | A gateway without the control plane kept admitting published clients |
| [cut-off-successor-keeps-its-client.md](cut-off-successor-keeps-its-client.md) | A successor that is cut off from the VM's host keeps its client until the failover has expired |
| [damaged-record-ignored.md](damaged-record-ignored.md) | A record that did not decode was ignored |
| [damaged-replica-spreads.md](damaged-replica-spreads.md) | One damaged disk destroyed or changed all three replicas |
| [damaged-revision-changes-outcome.md](damaged-revision-changes-outcome.md) | A damaged revision made one member skip a confirmed write |
| [datagrams-hide-a-dead-connection.md](datagrams-hide-a-dead-connection.md) | Heartbeat datagrams hide a connection that carries nothing |
| [dead-gateways-stored-again.md](dead-gateways-stored-again.md) | Dead gateways were stored again after their retention |
| [dead-incarnation-offered.md](dead-incarnation-offered.md) | Brokers offered an incarnation that had a verdict |
| [dead-name-server.md](dead-name-server.md) | A slow or dead name server stopped dials and resets |
| [deep-queue-stays-full.md](deep-queue-stays-full.md) | A gateway's link stays saturated once its queue exceeds 4 s |
| [degradation-ends-before-its-fault.md](degradation-ends-before-its-fault.md) | A degraded gateway was offered again while its link was still saturated |
| [delayed-confirmation-condemns-gateway.md](delayed-confirmation-condemns-gateway.md) | A delayed confirmation caused a verdict on a healthy gateway |
| [delete-misses-stopping-domain.md](delete-misses-stopping-domain.md) | `vm delete` exited with 0 and kept the VM |
| [deleted-session-of-a-paused-vm-fails-over.md](deleted-session-of-a-paused-vm-fails-over.md) | A deleted session of a paused VM can fail over |
| [deleted-session-stays-open.md](deleted-session-stays-open.md) | A deleted session stayed open for a slow reader |
| [deleted-token-still-writes.md](deleted-token-still-writes.md) | A deleted token still wrote |
| [deletion-after-unused-offer.md](deletion-after-unused-offer.md) | After an unused offer, both hosts refused to delete a VM |
| [deletion-before-the-stop-event.md](deletion-before-the-stop-event.md) | A deletion on a frozen source ended a living VM |
| [deletion-on-the-source.md](deletion-on-the-source.md) | A deletion on a migration's source ended a living VM |
| [deletions-ignore-tenant-flag.md](deletions-ignore-tenant-flag.md) | Two deletions ignored an operator's `--tenant` |
| [descendants-behind-deleted-token.md](descendants-behind-deleted-token.md) | `token delete` did not list a token that descended through a deleted one |
| [descriptor-shortage-refuses-a-resume.md](descriptor-shortage-refuses-a-resume.md) | An agent that is short of descriptors refuses a valid `Resume` as `invalid_argument` |
| [device-check-stalls-the-host.md](device-check-stalls-the-host.md) | One guest's device check stalled every session of its host |
| [device-login-ends-at-failed-poll.md](device-login-ends-at-failed-poll.md) | One failed poll ends a device login |
| [device-login-without-pkce.md](device-login-without-pkce.md) | A device login fails if the provider enforces PKCE |
| [dial-returns-to-dead-offer.md](dial-returns-to-dead-offer.md) | A dial spent its time on a dead gateway with void tickets |
| [dial-waits-after-the-brokers-return.md](dial-waits-after-the-brokers-return.md) | A dial takes up to 30 s after a long silence of the brokers has ended |
| [docs-contradictions.md](docs-contradictions.md) | The documentation contradicted itself |
| [domain-restored-paused.md](domain-restored-paused.md) | A domain that was restored paused was never attached |
| [download-cut-off-after-failure.md](download-cut-off-after-failure.md) | A complete download was cut off 30 s after a failure |
| [download-lost-after-guest-close.md](download-lost-after-guest-close.md) | A migration truncated a download that its guest had closed |
| [downloads-stop-another-tenant.md](downloads-stop-another-tenant.md) | One tenant's downloads stop another tenant's sessions on a saturated gateway link (open) |
| [drain-hides-an-unready-client.md](drain-hides-an-unready-client.md) | A drain did not say that a client could not connect to any successor |
| [drain-in-short-outage.md](drain-in-short-outage.md) | A drain during a short outage was reported as `gateway_lost` |
| [drain-of-losing-side.md](drain-of-losing-side.md) | A drain did not hold on a partition's losing side |
| [drain-resets-accepted-clients.md](drain-resets-accepted-clients.md) | A drain, or SIGTERM during an upgrade in place, reset published clients that the gateway had accepted |
| [draining-gateway-hides-unheard-host.md](draining-gateway-hides-unheard-host.md) | `status` has no problem while only a draining gateway hears a host |
| [dropped-audit-record.md](dropped-audit-record.md) | A full log queue lost a write's audit record |
| [duplicate-matches-syn-cookie.md](duplicate-matches-syn-cookie.md) | A duplicated datagram matched a SYN cookie |
| [duplicate-syn-after-handoff.md](duplicate-syn-after-handoff.md) | A duplicate SYN broke a half-closed session after an aborted migration |
| [early-data-blames-gateway.md](early-data-blames-gateway.md) | `ssh` to a filtered port reported `gateway_lost` |
| [early-host-timeout.md](early-host-timeout.md) | The host timeout counted silence from before a VM's arrival |
| [early-removal-of-a-control-node-after-a-restore.md](early-removal-of-a-control-node-after-a-restore.md) | After a restore, the early removal of a control node leaves VMs on their former hosts |
| [echo-test-accepts-only-an-abandoned-handshake.md](echo-test-accepts-only-an-abandoned-handshake.md) | The echo test waited for ever after a slow handshake with a gVisor guest |
| [empty-and-octal-flags.md](empty-and-octal-flags.md) | `--allow ""` admitted every source, and `--port 0022` meant 18 |
| [end-after-unsaved-arrival.md](end-after-unsaved-arrival.md) | A domain's end was missed after an unsaved or unseen arrival |
| [end-in-post-copy-hangs-sessions.md](end-in-post-copy-hangs-sessions.md) | A domain that ends during post-copy leaves its sessions hanging |
| [ended-congestion-delays-a-reset.md](ended-congestion-delays-a-reset.md) | A congestion that had ended delayed a reset |
| [ended-login-keeps-standby-tickets.md](ended-login-keeps-standby-tickets.md) | A login that a renewal had ended still opened sessions |
| [ended-port-quarantine-repeats.md](ended-port-quarantine-repeats.md) | A gateway repeated a public port's quarantine |
| [ended-successor-holds-clients.md](ended-successor-holds-clients.md) | A gateway that had ended kept its failover clients waiting |
| [ended-tickets-fill-failover-slots.md](ended-tickets-fill-failover-slots.md) | One tenant could fill a gateway's slots for failovers |
| [endless-probing-at-a-shrunk-window.md](endless-probing-at-a-shrunk-window.md) | A repair probed forever, and its session hung |
| [equal-mac-refuses-deletion.md](equal-mac-refuses-deletion.md) | Another guest's MAC address refuses a deletion |
| [evacuated-guest-misses-its-reset.md](evacuated-guest-misses-its-reset.md) | A guest that leaves a host whose agent is down is not reset after a second migration |
| [events-during-a-fetch-drop-replay-records.md](events-during-a-fetch-drop-replay-records.md) | A restart of the destination's agent, or a second pause, dropped a migrating VM's replay records |
| [expired-token-audit-names-nobody.md](expired-token-audit-names-nobody.md) | The audit record of a request with an expired token named nobody |
| [extended-clusters-fail-beside-others.md](extended-clusters-fail-beside-others.md) | Three extended clusters fail in a full test run (open) |
| [external-restore-unnoticed.md](external-restore-unnoticed.md) | A quick restore of an external etcd went unnoticed |
| [failed-lookup-disconnects-a-domain.md](failed-lookup-disconnects-a-domain.md) | A brief shortage of descriptors disconnects a libvirt domain until its next event |
| [failed-read-taken-for-exit.md](failed-read-taken-for-exit.md) | An agent takes a running QEMU guest for exited (partly fixed) |
| [failed-session-holds-up-drain.md](failed-session-holds-up-drain.md) | A vanished client held up a drain beyond the client timeout |
| [failed-start-closes-public-ports.md](failed-start-closes-public-ports.md) | A gateway in a restart loop closed the other's public ports |
| [failover-after-transfer-during-pause.md](failover-after-transfer-during-pause.md) | A session that moves during its VM's pause cannot fail over |
| [failover-delays-the-search-after-a-retirement.md](failover-delays-the-search-after-a-retirement.md) | Failover delays a moved session by 3 to 5 s if the former gateways' machines are gone |
| [failover-exceeds-memory-share.md](failover-exceeds-memory-share.md) | Slow downloads could not fail over once their tenant had used its memory share on the survivors |
| [failover-fails-after-restart-or-qemu-migration.md](failover-fails-after-restart-or-qemu-migration.md) | A failover fails after an agent's restart or a QEMU or libvirt migration |
| [failover-read-timed-out.md](failover-read-timed-out.md) | Downloads with failover were lost over a long route, or if there were many |
| [failover-refused-by-a-stale-feed.md](failover-refused-by-a-stale-feed.md) | Gateways refuse failovers for 2 s when their control node loses its peers |
| [failover-waits-at-successor-without-host.md](failover-waits-at-successor-without-host.md) | A failover waits 8 s at a gateway that does not reach the VM's host |
| [failover-waits-for-a-lost-first-choice.md](failover-waits-for-a-lost-first-choice.md) | A failover waits up to 8 s if the client's first choice is lost too |
| [failovers-on-a-shared-core-are-lost.md](failovers-on-a-shared-core-are-lost.md) | Half of 5,000 failovers on one core are lost |
| [failure-workloads-break-promises.md](failure-workloads-break-promises.md) | The failure workloads break promises on one machine |
| [false-address-change.md](false-address-change.md) | A NAT with several addresses caused a false "address has changed" |
| [far-probe-erases-the-replay-record.md](far-probe-erases-the-replay-record.md) | After a slow lineage check, a gateway's crash lost the sessions with failover |
| [fast-path-devices-remain.md](fast-path-devices-remain.md) | The fast path's veth devices remain after a crash and a start without the setting |
| [faulty-external-member.md](faulty-external-member.md) | One faulty member of an external etcd stopped a broker, or most writes |
| [few-downloads-do-not-degrade-a-slow-link.md](few-downloads-do-not-degrade-a-slow-link.md) | A few downloads on a link that had become slow did not degrade its gateway |
| [finished-session-stays.md](finished-session-stays.md) | A finished session stayed at its gateway for 12 hours |
| [first-bytes-get-no-repair.md](first-bytes-get-no-repair.md) | A guest's first bytes get no timer repair |
| [first-login-trusts-any-server.md](first-login-trusts-any-server.md) | A first login trusted whichever server answered |
| [flush-uncovers-an-arrived-domain.md](flush-uncovers-an-arrived-domain.md) | A flush of nftables uncovers a domain that has arrived while the agent is down |
| [flushed-bridge-rule.md](flushed-bridge-rule.md) | A restart did not restore a flushed bridge rule |
| [former-host-takes-domain.md](former-host-takes-domain.md) | A domain's former host could take it at any later time |
| [former-members-count.md](former-members-count.md) | Former members counted in verdict quorums |
| [former-range-floods-without-an-offer.md](former-range-floods-without-an-offer.md) | A domain without an offer flooded session bytes for a former range |
| [forward-after-logout.md](forward-after-logout.md) | After `logout`, a running `forward` still opened sessions |
| [forward-changes-scope.md](forward-changes-scope.md) | `forward` followed a name into another tenant or cluster |
| [forward-discards-without-limit.md](forward-discards-without-limit.md) | `forward` discards a guest's stream without limit |
| [forward-dropped-complete-upload.md](forward-dropped-complete-upload.md) | `forward` dropped an upload that was written during a long pause |
| [forward-handles-ignored-sigint.md](forward-handles-ignored-sigint.md) | `forward` handled an ignored SIGINT |
| [forward-has-no-descriptor-reserve.md](forward-has-no-descriptor-reserve.md) | At its descriptor limit, `forward` could neither reattach nor learn of its gateway's loss |
| [forward-keeps-brokers.md](forward-keeps-brokers.md) | A running `forward` kept the previous brokers |
| [forward-keeps-closed-session.md](forward-keeps-closed-session.md) | `forward` keeps the session of a closed program |
| [forward-lost-late-reply.md](forward-lost-late-reply.md) | `forward` lost the end of a reply that was read late |
| [freeze-before-a-write.md](freeze-before-a-write.md) | An agent that was frozen before a write could give a batch to the next VM |
| [frozen-agent-and-reused-tap-device.md](frozen-agent-and-reused-tap-device.md) | A frozen agent gave a destroyed VM's bytes to the next VM |
| [frozen-backup-resets-successor.md](frozen-backup-resets-successor.md) | A frozen backup reset a healthy gateway's published sessions |
| [frozen-broker-old-report.md](frozen-broker-old-report.md) | A frozen broker took an old report for a new one |
| [full-gateway-evicts-reattachments.md](full-gateway-evicts-reattachments.md) | A gateway that is full by its descriptor limit evicts its own sessions' reattachments |
| [full-replay-budget-trims-the-wrong-record.md](full-replay-budget-trims-the-wrong-record.md) | At a VM's full replay budget, an active session lost its failover to sessions that did not read |
| [full-store-refuses-writes.md](full-store-refuses-writes.md) | Tenants filled the store, which then refused all writes permanently |
| [full-window-of-an-older-gateway-gets-no-steps.md](full-window-of-an-older-gateway-gets-no-steps.md) | A session from a gateway of 0.2.0 can lose a closed server's reply while its reader is stopped |
| [gateway-drops-proof-of-ca-replacement.md](gateway-drops-proof-of-ca-replacement.md) | A client that sleeps through two replacements of the CA sometimes cannot reattach |
| [groups-need-profile-scope.md](groups-need-profile-scope.md) | A provider that sends groups for the scope profile admits nobody |
| [guest-backoff-not-repaired.md](guest-backoff-not-repaired.md) | A default Linux guest waited for its backed-off timer |
| [guest-flood.md](guest-flood.md) | Guests without a session stalled other tenants |
| [guest-fragmentation-needed.md](guest-fragmentation-needed.md) | A guest's ICMP "fragmentation needed" was ignored |
| [handoff-without-epoch.md](handoff-without-epoch.md) | Pause returned a handoff with epoch 0 |
| [handshake-across-an-outage-delays-polls.md](handshake-across-an-outage-delays-polls.md) | After an outage of the downlink, sessions stalled for 4 s more |
| [handshake-after-one-way-cut.md](handshake-after-one-way-cut.md) | A handshake waited for gVisor's next SYN-ACK |
| [health-checks-use-up-ports.md](health-checks-use-up-ports.md) | One tenant's health checks used up a gateway's ports |
| [heartbeats-postpone-reset.md](heartbeats-postpone-reset.md) | A gateway's own heartbeats postponed a guest's reset |
| [held-ack-outside-a-firewalls-window.md](held-ack-outside-a-firewalls-window.md) | A held ACK was outside a firewall's window, and its session hung |
| [held-datagrams-after-wrap.md](held-datagrams-after-wrap.md) | Held datagrams replaced bytes 4 GiB later |
| [hole-in-the-input-hangs-the-check.md](hole-in-the-input-hangs-the-check.md) | A session hung after `vm place` if its guest had left a host that lost large packets |
| [host-removal-test-counts-both-directions.md](host-removal-test-counts-both-directions.md) | The test of a host's removal counted the guest's own retransmissions |
| [hot-plugged-interface-leaks-session-bytes.md](hot-plugged-interface-leaks-session-bytes.md) | A hot-plugged interface sends session bytes to the guest's router |
| [hung-disk-keeps-gateway-dead.md](hung-disk-keeps-gateway-dead.md) | A gateway whose disk hangs neither rejoins after a verdict nor exits |
| [hung-disk-stops-host-reports.md](hung-disk-stops-host-reports.md) | While a host's disk hangs, one deletion of a VM stops all of that host's reports |
| [hung-neighbors-stall-migration.md](hung-neighbors-stall-migration.md) | Hung domains stalled another domain's arrival |
| [icmp-errors-reach-the-application.md](icmp-errors-reach-the-application.md) | The repair's ICMP errors fail a socket with IP_RECVERR |
| [idle-client-counted-as-absent.md](idle-client-counted-as-absent.md) | An idle client counted as absent at its gateway's crash |
| [idle-domain-listed-as-running.md](idle-domain-listed-as-running.md) | An idle domain was listed as running after a restore |
| [import-accepts-deleted-unregistered-id.md](import-accepts-deleted-unregistered-id.md) | `vm import` accepts the ID of a deleted VM that only its host knew |
| [import-after-deletion.md](import-after-deletion.md) | A domain that was imported again stayed unreachable for 5 minutes |
| [import-before-renumbering.md](import-before-renumbering.md) | A VM was unreachable if its host's endpoint changed between its import and its start |
| [import-revives-deleted-id.md](import-revives-deleted-id.md) | An import revives a deleted VM's ID after an hour |
| [import-starves.md](import-starves.md) | Writes at another control node starved an import |
| [included-ssh-block.md](included-ssh-block.md) | An included block missed the aliases of `ssh -F FILE` |
| [independent-check-without-cpu-time.md](independent-check-without-cpu-time.md) | The independent check fails on a machine short of CPU time |
| [interrupted-ca-steps.md](interrupted-ca-steps.md) | Interrupted `ca` steps were wrong or could not be repeated |
| [invalid-certificate-escapes-removal.md](invalid-certificate-escapes-removal.md) | A host with an invalid certificate escaped its removal |
| [invalid-session-filter-blames-gateways.md](invalid-session-filter-blames-gateways.md) | An invalid session filter blamed healthy gateways and flooded the log |
| [issuer-update-fetches-without-limit.md](issuer-update-fetches-without-limit.md) | `tenant update` fetched the issuer without a limit |
| [issuer-without-group-admits-everyone.md](issuer-without-group-admits-everyone.md) | An issuer without a group admitted every user of the provider |
| [keepalive-after-half-close.md](keepalive-after-half-close.md) | The keepalive came too late for a guest's firewall |
| [kernel-ends-sessions.md](kernel-ends-sessions.md) | A gateway's kernel ended sessions before the client timeout |
| [key-exchange-without-slot.md](key-exchange-without-slot.md) | A client could have its key exchange computed without a slot |
| [kill-crashes-libvirtd.md](kill-crashes-libvirtd.md) | A SIGKILL of the agent could crash libvirtd 9.0 |
| [killed-gateway-loses-minutes-of-usage.md](killed-gateway-loses-minutes-of-usage.md) | A killed gateway loses minutes of usage |
| [killed-while-attaching.md](killed-while-attaching.md) | The guest of a client that was killed while it attached got no reset |
| [large-listing-test-times-out.md](large-listing-test-times-out.md) | The store's tests with large requests timed out |
| [large-log-blocks-copies.md](large-log-blocks-copies.md) | No member could copy a replica with a large log |
| [last-bytes-missing-after-verification.md](last-bytes-missing-after-verification.md) | Four of 1,000,000 sessions lacked their last 3,556 bytes at the end of a run |
| [last-bytes-on-persistent-device.md](last-bytes-on-persistent-device.md) | A guest's last bytes were lost on a persistent TAP device |
| [last-bytes-wait-for-the-mtu.md](last-bytes-wait-for-the-mtu.md) | A closing guest's last bytes waited 3.5 s after a migration with too small an MTU |
| [last-message-before-abort.md](last-message-before-abort.md) | `forward` lost the last message before a local RST |
| [last-message-before-client-reset.md](last-message-before-client-reset.md) | A published client's last message was lost before its RST |
| [late-ack-fails-the-lenient-check.md](late-ack-fails-the-lenient-check.md) | A late ACK could fail the lenient check of a healthy guest |
| [late-attach-replaces-device.md](late-attach-replaces-device.md) | A late Attach gave a session's bytes to another guest |
| [late-call-after-cancel.md](late-call-after-cancel.md) | A Prepare or Resume that had timed out took effect after Cancel |
| [late-checksums-verify-nothing.md](late-checksums-verify-nothing.md) | A member installs a damaged Raft snapshot while the sender's disk is slow |
| [late-confirmations.md](late-confirmations.md) | Hosts that answered over 1 s late prevented a verdict |
| [late-first-reply-has-no-copy.md](late-first-reply-has-no-copy.md) | A lost first reply waited 3 s if it followed a cookie's handshake by two minutes |
| [late-packet-ends-failover.md](late-packet-ends-failover.md) | One late packet ended a session's failover for good |
| [late-probe-answer-resets-a-session.md](late-probe-answer-resets-a-session.md) | A pause reset healthy sessions of a guest that reorders its output |
| [late-read-reported-as-pacing-delay.md](late-read-reported-as-pacing-delay.md) | A gateway that waited for a CPU reported a pacing delay that the guest did not have |
| [late-redirect-to-a-dead-gateway.md](late-redirect-to-a-dead-gateway.md) | A late Redirect to a dead gateway delays the failover by 4 to 13 s, and can lose the session |
| [late-registration-delays-verdict.md](late-registration-delays-verdict.md) | A late registration delayed a verdict |
| [late-resets-after-a-guests-fin.md](late-resets-after-a-guests-fin.md) | Delivering complete streams had delayed or hidden failures |
| [late-resets-after-a-kill.md](late-resets-after-a-kill.md) | A few clients are reset over 5 s after their gateway was killed |
| [late-successor-takes-a-recovered-session.md](late-successor-takes-a-recovered-session.md) | A late successor could take a session from the gateway that had recovered it |
| [latency-sample-delays-a-reset.md](latency-sample-delays-a-reset.md) | A recent late answer delays a client's reset |
| [leftover-source-ends-a-running-vm.md](leftover-source-ends-a-running-vm.md) | Destroying the source's leftover copy ends a VM that runs on the destination |
| [less-strict-checks.md](less-strict-checks.md) | Failures were answered in the simulator, a test and the checkers |
| [libvirt-test-races-the-agents.md](libvirt-test-races-the-agents.md) | TestLibvirt raced the agents |
| [link-shaping-stalls-a-hot-vm.md](link-shaping-stalls-a-hot-vm.md) | Link shaping stalls a hot VM's answers on a path that reorders |
| [listed-witnesses-lost.md](listed-witnesses-lost.md) | A client hung if its five witnesses failed with its gateway |
| [listener-closed-in-handshake.md](listener-closed-in-handshake.md) | A listener that closed during a handshake left its client hanging |
| [listing-misses-a-moving-session.md](listing-misses-a-moving-session.md) | A listing misses a session that moves three times |
| [listings-exhaust-descriptors-with-many-gateways.md](listings-exhaust-descriptors-with-many-gateways.md) | Concurrent session listings exhaust a control node's descriptors |
| [live-clients-get-reset-probes.md](live-clients-get-reset-probes.md) | After upgrades in place in quick succession, live published clients got reset probes for up to 12 hours |
| [login-after-ca-replacement.md](login-after-ca-replacement.md) | `login` refused valid tokens after a replacement of the CA |
| [login-keeps-tenant.md](login-keeps-tenant.md) | `login` kept the previous tenant |
| [login-refuses-saved-files.md](login-refuses-saved-files.md) | `login` refused a token in UTF-16, and a CA file with a byte order mark |
| [long-round-trip.md](long-round-trip.md) | A round trip of 2 s stopped all new sessions |
| [longer-route-blocks-degradation.md](longer-route-blocks-degradation.md) | After the round trip of all routes had grown, loss degraded no gateway for minutes |
| [longer-route-with-smaller-mtu.md](longer-route-with-smaller-mtu.md) | A longer route with a smaller MTU stalled downloads |
| [loss-before-a-pause-paces-a-guest-without-sack.md](loss-before-a-pause-paces-a-guest-without-sack.md) | A lost packet before a pause stalled an idle BBR guest, or one without SACK |
| [lost-external-store.md](lost-external-store.md) | Running control nodes accepted an external etcd that had lost their records |
| [lost-neighbors-delay-resets.md](lost-neighbors-delay-resets.md) | Lost clients on the public segment delayed the resets of all others |
| [lost-store-revives-operator-tokens.md](lost-store-revives-operator-tokens.md) | A restored or empty store accepts a deleted operator token |
| [lost-window-steps-slow-a-guest.md](lost-window-steps-slow-a-guest.md) | Lost window steps slow a blocked guest to some hundred bytes a second |
| [maintenance-batch-exceeds-request-size.md](maintenance-batch-exceeds-request-size.md) | About 900 records of ended gateway processes make the store's maintenance fail at every attempt |
| [mass-failover-misses-its-timeout.md](mass-failover-misses-its-timeout.md) | A mass failover missed its 30 s, because the clients' queries took the link |
| [member-blocks-token-deletion.md](member-blocks-token-deletion.md) | A member could keep its admin from deleting tokens |
| [member-with-hung-disk-counts-as-running.md](member-with-hung-disk-counts-as-running.md) | A member whose disk hangs counts as running, and the others stop or cannot start |
| [memory-accounts-of-former-tenants.md](memory-accounts-of-former-tenants.md) | A gateway keeps 100 bytes for each tenant name that it has served |
| [message-lost-before-local-reset.md](message-lost-before-local-reset.md) | `forward` lost the message before a local reset |
| [migration-after-missed-placement.md](migration-after-missed-placement.md) | A migration right after a placement stranded the VM |
| [migration-drops-closed-record.md](migration-drops-closed-record.md) | A migration dropped the replay record of a session whose guest had closed |
| [missed-end-of-a-domain.md](missed-end-of-a-domain.md) | A domain's end was missed right after its start, or during a migration |
| [move-without-grants.md](move-without-grants.md) | A move was unprovable after a restart of every node |
| [moved-brokers-strand-a-session.md](moved-brokers-strand-a-session.md) | Once the brokers have moved, an open session cannot follow its transfer or fail over |
| [moved-passthrough-sessions-uncounted.md](moved-passthrough-sessions-uncounted.md) | After an upgrade in place, moved `passthrough` sessions counted for no backend |
| [moved-session-cannot-verify-a-broker.md](moved-session-cannot-verify-a-broker.md) | A moved session hangs after a replacement of the CA beside nodes of 0.2.0 |
| [moved-session-recovered-again.md](moved-session-recovered-again.md) | A session that had moved was recovered a second time, also after its deletion |
| [moved-session-waits-for-a-broker.md](moved-session-waits-for-a-broker.md) | A client that has slept for over 70 s cannot continue its moved session while the control plane is down |
| [moving-session-counts-twice.md](moving-session-counts-twice.md) | A moving session counts twice toward `--max-sessions` |
| [multipath-route-reattaches-sessions.md](multipath-route-reattaches-sessions.md) | With a multipath route, each session reattaches twice a second, and its reset is late |
| [nat-reset-loses-sessions-behind-one-link.md](nat-reset-loses-sessions-behind-one-link.md) | A NAT's reset lost a third of the sessions behind one link |
| [near-clients-take-the-window-memory.md](near-clients-take-the-window-memory.md) | Idle near clients take the memory of distant uploads |
| [new-bridge-floods-session-bytes.md](new-bridge-floods-session-bytes.md) | A bridge that no agent had seen flooded session bytes |
| [new-process-splices-a-stream.md](new-process-splices-a-stream.md) | A state file that was attached in a new process on the same host spliced a stream |
| [new-tenant-lists-former-session.md](new-tenant-lists-former-session.md) | A new tenant listed a session of the deleted tenant of that name |
| [no-verdict-after-a-missed-ca-replacement.md](no-verdict-after-a-missed-ca-replacement.md) | A client that has missed a CA replacement accepts no verdict |
| [no-verdict-after-ca-replacement-and-restore.md](no-verdict-after-ca-replacement-and-restore.md) | After a CA replacement and a restore, a dead gateway process gets no verdict |
| [offer-key-in-xml.md](offer-key-in-xml.md) | A host that has read a domain's XML can take its packets |
| [offer-omits-a-moved-sessions-address.md](offer-omits-a-moved-sessions-address.md) | A domain that arrives while the agent is down floods the bytes of a session from a former range |
| [offline-access-without-consent.md](offline-access-without-consent.md) | A browser login gets no refresh token from a strict provider |
| [offline-during-ca-replacement.md](offline-during-ca-replacement.md) | A client that was offline during a CA replacement accepted no verdict |
| [old-definition-and-agent-outage.md](old-definition-and-agent-outage.md) | An old definition stranded a domain if an agent missed a cancelled migration |
| [old-disk-drains-a-new-gateway.md](old-disk-drains-a-new-gateway.md) | An old disk drains a gateway that was removed and enrolled again |
| [old-disk-repeats-deletion.md](old-disk-repeats-deletion.md) | An agent's old disk deletes a VM that has a deleted VM's ID |
| [old-gateway-relays-for-removed-host.md](old-gateway-relays-for-removed-host.md) | A gateway of 0.1.0 relays for a removed host |
| [old-id-token-logs-in.md](old-id-token-logs-in.md) | A disabled user logged in with an ID token that was 9 hours old |
| [old-persistent-device-gets-a-frozen-write.md](old-persistent-device-gets-a-frozen-write.md) | A frozen write reaches the next VM of a persistent device from before the upgrade |
| [old-process-exits-during-handshake.md](old-process-exits-during-handshake.md) | A replaced process reset a client of port 443 at its exit |
| [old-process-unlists-clients.md](old-process-unlists-clients.md) | The old process unlisted the clients that it had let into a frozen new process |
| [one-way-cut-from-backups.md](one-way-cut-from-backups.md) | A one-way cut dropped public SYNs, or cost the backups their lists |
| [oom-kill-of-old-process.md](oom-kill-of-old-process.md) | An OOM kill of the old process stopped the new one |
| [operator-request-exhausts-memory.md](operator-request-exhausts-memory.md) | An operator's request could exhaust a control node's memory |
| [operator-token-ignores-tenant.md](operator-token-ignores-tenant.md) | `token create --tenant` gave a token for the whole fleet |
| [other-process-gets-grant.md](other-process-gets-grant.md) | A refused attachment got a grant |
| [outage-inflates-guest-timeout.md](outage-inflates-guest-timeout.md) | An agent's outage inflated a guest's timeout |
| [outage-saturates-the-fleets-links.md](outage-saturates-the-fleets-links.md) | After an outage of the clients' network, the fleet's links stayed saturated |
| [outage-truncates-closed-upload.md](outage-truncates-closed-upload.md) | An outage of five minutes truncated the upload of a program that had closed |
| [paced-backlog-after-migration.md](paced-backlog-after-migration.md) | Pacing held back the backlog of a migration |
| [page-token-names-a-hidden-session.md](page-token-names-a-hidden-session.md) | A page token of `ListSessions` is the ID of another token's session |
| [partial-tenant-deletion-unavailable.md](partial-tenant-deletion-unavailable.md) | A partial tenant deletion answered `unavailable` |
| [passed-descriptor-keeps-frames.md](passed-descriptor-keeps-frames.md) | A passed TAP descriptor gave the next VM the previous VM's frames |
| [pause-cancels-the-repair-after-an-outage.md](pause-cancels-the-repair-after-an-outage.md) | A short pause just after an agent's outage stalled sessions for 13 s |
| [paused-guest-disowned.md](paused-guest-disowned.md) | The status called a paused guest missing |
| [paused-start-keeps-id.md](paused-start-keeps-id.md) | A paused start keeps the ID of a crashed run |
| [paused-vm-without-coverage.md](paused-vm-without-coverage.md) | A paused VM counted as covered although its host was unheard |
| [peer-process-counts-as-replacement.md](peer-process-counts-as-replacement.md) | A client took the other process of an upgrade in place for its gateway's replacement |
| [placement-keeps-old-signature.md](placement-keeps-old-signature.md) | A restored store refused the placements of a replaced signer |
| [placement-of-a-restored-guest-splices-a-stream.md](placement-of-a-restored-guest-splices-a-stream.md) | `vm place` for a restored guest, or a second placement, delivers a spliced stream with status 0 |
| [placement-resets-a-returned-vm.md](placement-resets-a-returned-vm.md) | `vm place` on a former host resets the sessions without a rollback |
| [placement-splices-a-stream.md](placement-splices-a-stream.md) | After a rollback with `vm place` or a new offer, a session delivers a spliced stream and exits with 0 |
| [plain-guest-misses-its-connections.md](plain-guest-misses-its-connections.md) | A plain QEMU guest keeps a dead gateway's connections if an agent was down during its migration |
| [pool-cancel-request-is-lost.md](pool-cancel-request-is-lost.md) | With pgx over `DialContext`, a canceled statement ran on and committed |
| [port-uses-lost-with-gateways.md](port-uses-lost-with-gateways.md) | A public port lost its quarantine if no gateway process outlived a restore |
| [post-copy-with-a-used-offer.md](post-copy-with-a-used-offer.md) | A post-copy migration stalled until its end if the source had not replaced the offer |
| [prepare-names-exited-successor.md](prepare-names-exited-successor.md) | Two SIGTERMs within 100 ms lost a third of a gateway's sessions |
| [probe-after-snapshot-revert.md](probe-after-snapshot-revert.md) | A reverted guest read a probe's zero byte, and its session hung |
| [probe-matches-a-cookie.md](probe-matches-a-cookie.md) | A probe after a guest's FIN opened another socket |
| [probe-shifts-cookie-stream.md](probe-shifts-cookie-stream.md) | A tail loss probe removed the first byte of a request |
| [probes-repair-one-segment-each.md](probes-repair-one-segment-each.md) | An upload to a guest without SACK crawls after a lost flight |
| [proxied-session-is-lost-after-a-reset.md](proxied-session-is-lost-after-a-reset.md) | Behind a proxy, a reset and an outage of 5 s lose a session |
| [proxy-refusal-looks-like-an-outage.md](proxy-refusal-looks-like-an-outage.md) | An open session reported a proxy's refusal as an outage |
| [proxy-truncated-download.md](proxy-truncated-download.md) | Behind a proxy, a half-closed download lost its end |
| [published-client-timeout-is-late.md](published-client-timeout-is-late.md) | A published client's timeout comes a tenth late |
| [published-client-without-reset.md](published-client-without-reset.md) | Partly open: a published client got no reset after a long absence, or after a SYN flood |
| [published-connect-timeout.md](published-connect-timeout.md) | A connected published client was reset while its guest did not answer |
| [published-download-after-outage.md](published-download-after-outage.md) | A published download resumed 24 s after its client's network returned |
| [published-losing-side.md](published-losing-side.md) | Published clients hung when their gateway lost a partition |
| [published-small-writes-stall.md](published-small-writes-stall.md) | A published client's small writes stalled after a migration |
| [published-upload-lost-after-close.md](published-upload-lost-after-close.md) | A published client's upload was discarded after its close |
| [qemu-loses-guest-writes.md](qemu-loses-guest-writes.md) | QEMU corrupted the test guest's memory in a live migration |
| [queries-fill-a-proxy.md](queries-fill-a-proxy.md) | One idle session's queries filled a proxy |
| [queued-packets-hide-a-rollback.md](queued-packets-hide-a-rollback.md) | After a rollback with `withdraw`, a download has a line that waited in the destination's queue |
| [quick-second-move-resets-a-session.md](quick-second-move-resets-a-session.md) | `vm place` resets a busy session whose guest has left within 0.1 s of its previous move |
| [quorum-ends-before-the-verdict.md](quorum-ends-before-the-verdict.md) | The promises' check expected a verdict from a quorum that had ended |
| [ramp-up-on-saturated-cores.md](ramp-up-on-saturated-cores.md) | A workload's ramp-up did not end in time on saturated cores |
| [reattachment-waits-for-upgrade-in-place.md](reattachment-waits-for-upgrade-in-place.md) | A client that loses its connection during an upgrade in place stalls for 2 s or more |
| [reboot-check-treated-as-mutation.md](reboot-check-treated-as-mutation.md) | A lost broker ended `host wait-reboot-safe` |
| [reboot-safe-without-libvirt.md](reboot-safe-without-libvirt.md) | A host with a running domain was "safe to reboot" |
| [reboot-waits-for-suspended-vm.md](reboot-waits-for-suspended-vm.md) | `wait-reboot-safe` waited for a suspended VM that had left |
| [receipt-deletes-running-vm.md](receipt-deletes-running-vm.md) | An old stop receipt deleted a running VM |
| [receipt-stops-later-run.md](receipt-stops-later-run.md) | Stop receipts stopped a later run, or were not applied |
| [recorder-stalls.md](recorder-stalls.md) | The independent check counted its own delays as stalls |
| [records-displace-connections.md](records-displace-connections.md) | The agent's records of ended connections displaced the live ones |
| [recovery-after-missed-placement.md](recovery-after-missed-placement.md) | A restated pause refused the hypervisor's recovery |
| [recreated-tenant-escapes-limits.md](recreated-tenant-escapes-limits.md) | After a restore, the sessions of a tenant that is created again are neither counted nor limited |
| [refresh-drops-scope-of-groups.md](refresh-drops-scope-of-groups.md) | The first renewal ends a login if the provider's answer omits the scope of the groups |
| [refresh-token-deleted-in-outage.md](refresh-token-deleted-in-outage.md) | One 404 during a provider's outage deletes the refresh token |
| [refresh-without-scope.md](refresh-without-scope.md) | The first renewal ends a login if the provider needs the scope again |
| [refusals-outlast-overload.md](refusals-outlast-overload.md) | Refusals could outlast an overload without end |
| [refused-connect-left-linger.md](refused-connect-left-linger.md) | A refused `connect` truncated the next command's output |
| [refusing-backend-dropped.md](refusing-backend-dropped.md) | A published client waited for a silent backend while another one answered |
| [reload-after-host-stop.md](reload-after-host-stop.md) | A reload failed, and blamed the firewall, if a host had just stopped |
| [reload-loads-expired-certificate.md](reload-loads-expired-certificate.md) | A reload served a certificate that the running process had refused |
| [removal-exceeds-one-transaction.md](removal-exceeds-one-transaction.md) | A gateway that had restarted often could not be revoked |
| [removal-loses-usage.md](removal-loses-usage.md) | `node remove` of a drained gateway lost its last usage |
| [removal-of-a-migration-source.md](removal-of-a-migration-source.md) | A plain removal revoked the owner of a paused VM |
| [removal-of-former-control-loses-migrations.md](removal-of-former-control-loses-migrations.md) | After a restore on new control nodes, the removal of the old ones leaves migrated VMs unreachable |
| [removal-takes-the-majority.md](removal-takes-the-majority.md) | A forced removal took the store's majority away |
| [removed-control-node-stays-in-use.md](removed-control-node-stays-in-use.md) | A removed control node of an external etcd stayed in use |
| [removed-gateway-takes-a-failover.md](removed-gateway-takes-a-failover.md) | The key of a removed gateway can take a client's stream in a failover or a search |
| [removed-node-still-writes.md](removed-node-still-writes.md) | A removed gateway registered again |
| [removed-signer-strands-session.md](removed-signer-strands-session.md) | After a replacement of the CA and the removal of two nodes, an open session verified no gateway and no verdict |
| [reordered-syns.md](reordered-syns.md) | Reordered SYNs stalled a handshake with an idle Linux listener |
| [reordering-collapses-uploads.md](reordering-collapses-uploads.md) | Reordering collapsed the gateway's congestion window |
| [repair-sample-discarded.md](repair-sample-discarded.md) | BBR kept its low rate after a repair |
| [repairs-saturate-returning-hosts.md](repairs-saturate-returning-hosts.md) | The repairs after a cut saturated the returning hosts' link |
| [repeated-credit-release.md](repeated-credit-release.md) | A short outage reset idle sessions for releasing too much credit |
| [repeated-drain-drops-deadline.md](repeated-drain-drops-deadline.md) | A repeated drain dropped its deadline |
| [repeated-import-resets-sessions.md](repeated-import-resets-sessions.md) | A repeated import after a restore reset a domain's sessions |
| [repeated-syn.md](repeated-syn.md) | With delay, handshakes with a busy listener hung or lost their options |
| [replaced-file-changes-owner.md](replaced-file-changes-owner.md) | A replaced file changed its owner |
| [replaced-ingress-range.md](replaced-ingress-range.md) | A replaced ingress range ended sessions, and put their bytes on the bridge |
| [replaced-member-has-no-gateways.md](replaced-member-has-no-gateways.md) | A member at a new address heard no gateway |
| [replaced-process-admits-after-drain.md](replaced-process-admits-after-drain.md) | A replaced process started sessions after a drain had returned |
| [replugged-test-device-is-busy.md](replugged-test-device-is-busy.md) | A test gave QEMU a TAP device that was still open |
| [reserved-port-held-by-a-fork.md](reserved-port-held-by-a-fork.md) | A test's reserved port was still in use |
| [reset-after-a-local-handshake.md](reset-after-a-local-handshake.md) | A published client on the gateway's machine was reset after its handshake (open) |
| [reset-during-upgrade-in-place.md](reset-during-upgrade-in-place.md) | A connection reset during an upgrade in place ended sessions that the new process had |
| [reset-from-a-middlebox.md](reset-from-a-middlebox.md) | Any RST counted as proof of a reset |
| [reset-waits-for-a-search-on-a-slow-route.md](reset-waits-for-a-search-on-a-slow-route.md) | A reset takes 5.2 s at a round trip of 0.9 s |
| [resetter-without-descriptors.md](resetter-without-descriptors.md) | A backup without a free descriptor never reset a lost gateway's clients |
| [restarted-agent-drops-queue.md](restarted-agent-drops-queue.md) | A restarted agent dropped the frames that a guest had queued |
| [restarted-witnesses-delay-a-reset.md](restarted-witnesses-delay-a-reset.md) | Restarted witnesses delayed a reset by a second each |
| [restore-applies-old-suspensions-and-drains.md](restore-applies-old-suspensions-and-drains.md) | A restore or an old disk ends sessions by a suspension or drain that was undone since |
| [restore-blocks-failover-in-newer-overlay.md](restore-blocks-failover-in-newer-overlay.md) | After a restore, sessions in an overlay that the backup lacks cannot fail over or move |
| [restore-during-migration-pause.md](restore-during-migration-pause.md) | After a restore, a VM in a migration's pause keeps the backup's host |
| [restore-ends-first-run.md](restore-ends-first-run.md) | A restore ended the first run of a domain that had migrated |
| [restore-ends-idle-arrival.md](restore-ends-idle-arrival.md) | A restore can end the run of an unfinished migration |
| [restore-forgets-a-renewed-host.md](restore-forgets-a-renewed-host.md) | After a restore, another tenant gets the VNI of a running VM |
| [restore-ignores-runs-of-idle-domain.md](restore-ignores-runs-of-idle-domain.md) | A restore ignored the later runs of a domain that was shut off since the upgrade |
| [restore-keeps-vm-deleted.md](restore-keeps-vm-deleted.md) | A restore did not undo `vm delete` |
| [restore-loses-domain-changes.md](restore-loses-domain-changes.md) | A restore lost a libvirt domain's stop |
| [restore-on-a-new-machine.md](restore-on-a-new-machine.md) | A restored store did not start on a new machine |
| [restore-on-the-same-host-splices-a-stream.md](restore-on-the-same-host-splices-a-stream.md) | A guest that was restored on its own host spliced a stream |
| [restore-panics-on-full-disk.md](restore-panics-on-full-disk.md) | `ovgated restore` panicked on a full disk |
| [restore-readmits-removed-nodes.md](restore-readmits-removed-nodes.md) | A restore on new machines readmitted removed nodes |
| [restore-reallocates-addresses.md](restore-reallocates-addresses.md) | A restore allocated a running VM's VNI and address again |
| [restore-reassigns-public-port.md](restore-reassigns-public-port.md) | A restore gave a public port to its former tenant |
| [restore-resets-libvirt-sessions.md](restore-resets-libvirt-sessions.md) | A restore reset the sessions of running libvirt domains |
| [restore-returns-domain-to-former-tenant.md](restore-returns-domain-to-former-tenant.md) | A restore gave a domain to its former tenant |
| [restore-skips-ingress-quarantine.md](restore-skips-ingress-quarantine.md) | A restore skipped an ingress address's quarantine |
| [restored-tenant-gets-another-tenants-url.md](restored-tenant-gets-another-tenants-url.md) | After a restore, a tenant gets the URL of another tenant of that name |
| [resume-on-deleted-vms-device.md](resume-on-deleted-vms-device.md) | Resume refused the device of a deleted VM |
| [resumed-witness-delays-a-reset.md](resumed-witness-delays-a-reset.md) | A witness that resumed after a freeze delayed a killed gateway's resets |
| [resumed-witness-delays-reset.md](resumed-witness-delays-reset.md) | One witness's freeze delayed resets beyond 5 s |
| [retired-ca-stays-trusted.md](retired-ca-stays-trusted.md) | Nodes of a retired CA stayed trusted |
| [retirement-revokes-a-cut-off-gateway.md](retirement-revokes-a-cut-off-gateway.md) | `ca retire` revokes a renewed gateway that is cut off from the control nodes |
| [retirement-revokes-unreachable-gateway.md](retirement-revokes-unreachable-gateway.md) | `ca retire` revokes a renewed gateway that is cut off |
| [reused-tap-device.md](reused-tap-device.md) | Sessions reached the next VM on a reused TAP device |
| [revocation-misses-descendants-of-former-address.md](revocation-misses-descendants-of-former-address.md) | `user revoke` deletes a login under a former address, but not the tokens that it created |
| [revocation-succeeds-unconfirmed.md](revocation-succeeds-unconfirmed.md) | A revocation reported success while a gateway kept the sessions |
| [revoked-offer-needs-source.md](revoked-offer-needs-source.md) | The revocation of an offer broke `virsh migrate --xml` without the source's agent |
| [rollback-fails-a-dial.md](rollback-fails-a-dial.md) | A rollback fails a dial that no guest has answered |
| [rollback-leaves-the-guest-open.md](rollback-leaves-the-guest-open.md) | A rollback resets the client, and leaves the guest's connection open for 10 minutes |
| [rollback-splices-a-stream.md](rollback-splices-a-stream.md) | After a rollback with `withdraw`, a session delivers a spliced stream and exits with 0 |
| [rollback-stalls-an-idle-session.md](rollback-stalls-an-idle-session.md) | After a rollback, an idle session stalls for as long as its guest ran on the destination |
| [sack-block-hides-the-guests-answer.md](sack-block-hides-the-guests-answer.md) | A guest without D-SACK stalled for 3.5 s after a migration at 3% loss |
| [saturated-link-stalls.md](saturated-link-stalls.md) | Stalls on a saturated or lossy gateway link |
| [saturated-survivors-transfer-onto-each-other.md](saturated-survivors-transfer-onto-each-other.md) | After a zone's loss, the surviving gateways stayed saturated and moved their sessions onto each other |
| [saved-suspended-domain-hangs.md](saved-suspended-domain-hangs.md) | The save of a suspended domain leaves its sessions hanging |
| [search-timeout-loses-moved-sessions.md](search-timeout-loses-moved-sessions.md) | Moved sessions were lost at a round trip of 300 ms |
| [search-without-udp-is-too-slow.md](search-without-udp-is-too-slow.md) | A client without UDP loses or does not find its moved session |
| [second-client-timeout.md](second-client-timeout.md) | A guest that only wrote waited for a second client timeout |
| [second-descriptor-on-api-connection.md](second-descriptor-on-api-connection.md) | A second attachment on one API connection got the first VM's device |
| [second-interface-gets-packets.md](second-interface-gets-packets.md) | A guest's second interface got a session's packets |
| [second-loss-delays-resets.md](second-loss-delays-resets.md) | Resets took 5.7 s if the first backup failed too |
| [second-pause-in-a-repair.md](second-pause-in-a-repair.md) | A second pause broke the repair of a BBR guest |
| [second-signal-skips-close-records.md](second-signal-skips-close-records.md) | A gateway's second signal wrote no close records |
| [send-rate-rises-at-600-ms.md](send-rate-rises-at-600-ms.md) | A client sends more at a round trip of 600 ms than at 40 ms |
| [series-of-pauses-on-a-long-route.md](series-of-pauses-on-a-long-route.md) | A series of pauses on a route of 100 ms stalled a session for 21 s |
| [server-name-with-trailing-dot.md](server-name-with-trailing-dot.md) | Chromium cannot load a published name with a trailing dot |
| [service-listing-blocks-brokers.md](service-listing-blocks-brokers.md) | One member's `service list` blocked the brokers for every tenant |
| [service-rule-hides-sessions.md](service-rule-hides-sessions.md) | An admin with a rule for a service listed none of its sessions |
| [session-deletion-audit-lacks-tenant.md](session-deletion-audit-lacks-tenant.md) | The audit record of an operator's `session delete` names no tenant |
| [session-deletion-leaves-no-record.md](session-deletion-leaves-no-record.md) | `session delete` missed a moving session, and acted before its audit record |
| [session-filter-compares-case.md](session-filter-compares-case.md) | `session list --vm` compared case |
| [session-hours-outlast-the-session.md](session-hours-outlast-the-session.md) | Session hours were counted twice, or after the session's end |
| [session-leaves-for-unhealthy-backends.md](session-leaves-for-unhealthy-backends.md) | A connecting session left a migrating backend for unhealthy ones |
| [session-limit-serializes-accepts.md](session-limit-serializes-accepts.md) | With a session limit, a public port admitted one client for each round trip |
| [session-listings-exhaust-descriptors.md](session-listings-exhaust-descriptors.md) | Session listings exhausted a control node's descriptors |
| [session-opens-as-a-pause-begins.md](session-opens-as-a-pause-begins.md) | A session that opens as a pause begins cannot fail over until the resume |
| [session-stays-on-paused-backend.md](session-stays-on-paused-backend.md) | A connecting session never left a paused backend |
| [short-log-drops-writes.md](short-log-drops-writes.md) | A single member with a damaged log dropped every write |
| [short-suspension-keeps-sessions.md](short-suspension-keeps-sessions.md) | `--suspend` followed by `--resume` left the sessions open |
| [shortage-taken-for-damage.md](shortage-taken-for-damage.md) | A failed read of an intact replica loses confirmed writes |
| [sighup-ends-daemon.md](sighup-ends-daemon.md) | SIGHUP ended a daemon for good |
| [signal-false-eof.md](signal-false-eof.md) | A signal to a job ended its truncated upload with EOF |
| [signing-key-with-negative-serial.md](signing-key-with-negative-serial.md) | A signing key is dropped for its unused certificate |
| [sleep-truncates-closed-reply.md](sleep-truncates-closed-reply.md) | A sleep of about six minutes truncated a reply whose server had closed |
| [sleeping-client-misses-ca-replacement.md](sleeping-client-misses-ca-replacement.md) | A session whose client sleeps through a replacement of the CA never reattaches |
| [slow-disk-stalls-migration.md](slow-disk-stalls-migration.md) | A slow disk stalled a libvirt migration |
| [slow-election-closes-public-ports.md](slow-election-closes-public-ports.md) | An election of over 2 s closes the public ports |
| [slow-guest-outlasts-tickles.md](slow-guest-outlasts-tickles.md) | A slow guest outlasted its tickles |
| [slow-provider-loses-the-refresh-token.md](slow-provider-loses-the-refresh-token.md) | A slow provider left a login without a valid refresh token |
| [small-socket-buffer-stalls-downloads.md](small-socket-buffer-stalls-downloads.md) | A gateway's small socket buffer stalled many downloads |
| [snapshot-returns-replay-records.md](snapshot-returns-replay-records.md) | A file system snapshot of `data-dir` brings back replay records that are outdated |
| [soak-stall-and-growth.md](soak-stall-and-growth.md) | A soak had a stall, a late compaction and rising memory |
| [spent-budget-delays-a-partitions-reset.md](spent-budget-delays-a-partitions-reset.md) | A spent budget of queries delays the reset on a partition's losing side |
| [ssh-alias-shared-connection.md](ssh-alias-shared-connection.md) | An ssh alias ran its command in the previous tenant |
| [ssh-alias-with-suffix.md](ssh-alias-with-suffix.md) | An alias named VM.ovgate ignored its HostName |
| [ssh-block-changes-other-hosts.md](ssh-block-changes-other-hosts.md) | `config-ssh` changed the settings of other hosts |
| [ssh-block-in-libraries.md](ssh-block-in-libraries.md) | The ssh block sent every host of Net::SSH through ovgate |
| [ssh-block-not-first.md](ssh-block-not-first.md) | Plain `ssh` reached the previous tenant after a rerun of `config-ssh` |
| [ssh-block-overrides-proxy.md](ssh-block-overrides-proxy.md) | The ssh block ran a command in another tenant's VM |
| [ssh-control-command-misses-master.md](ssh-control-command-misses-master.md) | `ovgate ssh -S PATH -O exit VM` left the tunnel of `USER@VM` running |
| [ssh-control-path-on-command-line.md](ssh-control-path-on-command-line.md) | Plain `ssh` shared a connection across tenants with `--share-connections` or `-o ControlPath` |
| [ssh-control-persist-hides-errors.md](ssh-control-persist-hides-errors.md) | With `ControlPersist`, ssh printed none of ovgate's errors |
| [ssh-copy-id-with-sftp-is-refused.md](ssh-copy-id-with-sftp-is-refused.md) | `ssh-copy-id -s` failed with `invalid_config` |
| [ssh-failover-flag-ignored.md](ssh-failover-flag-ignored.md) | `ovgate --failover ssh` used a shared connection without failover |
| [ssh-guard-cannot-read-settings.md](ssh-guard-cannot-read-settings.md) | ssh reaches the previous tenant's VM if the proxy cannot read its settings |
| [ssh-host-name-shares-connection.md](ssh-host-name-shares-connection.md) | Two VMs with one `HostName` shared an ssh connection |
| [ssh-jump-shares-tenants.md](ssh-jump-shares-tenants.md) | `ssh -J VM.ovgate HOST` with ControlMaster ran in another tenant |
| [ssh-later-proxy-fails-every-vm.md](ssh-later-proxy-fails-every-vm.md) | A proxy below the blocks of `config-ssh` failed ssh to every VM |
| [ssh-login-keeps-master-of-last-release.md](ssh-login-keeps-master-of-last-release.md) | After an upgrade from 0.2.0, a login left plain `ssh` in the previous tenant |
| [ssh-master-gets-terminal-signals.md](ssh-master-gets-terminal-signals.md) | Ctrl-C in one terminal ended the ssh shells of the others |
| [ssh-master-is-silently-omitted.md](ssh-master-is-silently-omitted.md) | `ovgate ssh -M -S PATH` started no master, and left its tunnel running |
| [ssh-name-loses-case.md](ssh-name-loses-case.md) | With a control node of 19bcf43, `ssh DB.ovgate` reached the VM `db` |
| [ssh-no-sharing-after-config-ssh.md](ssh-no-sharing-after-config-ssh.md) | After `config-ssh`, `ovgate ssh` shared no connection |
| [ssh-sharing-flag-fails-scripts.md](ssh-sharing-flag-fails-scripts.md) | `config-ssh --share-connections` failed, and left the previous tenant's blocks |
| [ssh-socket-flag-shares-tenants.md](ssh-socket-flag-shares-tenants.md) | `ovgate ssh -S PATH` shared a connection across tenants |
| [ssh-wrapper-outlives-signal.md](ssh-wrapper-outlives-signal.md) | A killed `ovgate ssh` left its session open |
| [stale-entry-drops-syns.md](stale-entry-drops-syns.md) | A stale half-closed entry dropped every SYN on its port |
| [stale-revocation-resets-published-sessions.md](stale-revocation-resets-published-sessions.md) | An old suspension resets published sessions at an upgrade of the control nodes, or at a second restore |
| [stall-after-two-agent-restarts.md](stall-after-two-agent-restarts.md) | Sessions stalled once after two restarts of an agent |
| [stampede-saturates-the-brokers-links.md](stampede-saturates-the-brokers-links.md) | A stampede on the brokers' links did not recede |
| [status-omits-removed-hosts-vms.md](status-omits-removed-hosts-vms.md) | `ovgate status` omitted a removed host's VMs |
| [stopped-client-delays-its-failover.md](stopped-client-delays-its-failover.md) | A client that was stopped delays its failover, and loses the session |
| [stopped-client-reattaches-late.md](stopped-client-reattaches-late.md) | A client that was stopped during an outage continues 2.5 s late |
| [stopped-connect-ends-upload.md](stopped-connect-ends-upload.md) | Ctrl-Z made `connect --half-close-timeout` end a truncated upload with EOF |
| [store-connections.md](store-connections.md) | The store stayed down after an outage between its members |
| [store-requests-to-revoked-key.md](store-requests-to-revoked-key.md) | etcd still sent requests to a revoked key |
| [store-tls.md](store-tls.md) | The store's TLS ignored revocations and read half-written files |
| [store-uses-proxy.md](store-uses-proxy.md) | The store dialed its members through HTTPS_PROXY |
| [success-after-lost-abort.md](success-after-lost-abort.md) | A client got success minutes after its guest's lost abort |
| [suspended-guest-misses-its-reset.md](suspended-guest-misses-its-reset.md) | A suspended guest is not reset at its resume after a gateway's crash |
| [takeover-behind-connection-tracking.md](takeover-behind-connection-tracking.md) | Strict connection tracking prevented the resets of published clients |
| [tenant-limits-weakened.md](tenant-limits-weakened.md) | The fix for a full store refused requests within the documented limits |
| [terminate-refuses-http-1-0.md](terminate-refuses-http-1-0.md) | `terminate` refused a client that offers only HTTP/1.0 |
| [test-session-lacks-its-client.md](test-session-lacks-its-client.md) | A test's session lacked its client |
| [tickles-of-hot-vm-late.md](tickles-of-hot-vm-late.md) | A hot VM's last resets were late after a migration |
| [tickles-restart-at-handoff.md](tickles-restart-at-handoff.md) | Quick migrations kept a guest from being reset |
| [tls-only-proxy-blocks-reattachment.md](tls-only-proxy-blocks-reattachment.md) | Behind a proxy that passes only TLS, a session never reattaches |
| [token-misses-a-later-vm-in-another-case.md](token-misses-a-later-vm-in-another-case.md) | A token with `--vm Build-1` does not reach the later VM `build-1` |
| [token-vm-in-another-case.md](token-vm-in-another-case.md) | A token for the VM `WEB` could not reach `web` |
| [tombstone-and-holder-wait-for-each-other.md](tombstone-and-holder-wait-for-each-other.md) | A guest was never reset, because two tombstones waited for each other |
| [tombstone-denial-ends-a-replay-record.md](tombstone-denial-ends-a-replay-record.md) | A session with failover is lost if its successor dies before its first grant |
| [tombstone-tickles-dropped.md](tombstone-tickles-dropped.md) | A guest's firewall dropped a tombstone's tickles |
| [traffic-test-counts-connecting-session.md](traffic-test-counts-connecting-session.md) | A test of the load generator failed on a busy machine |
| [transfer-ignored-zones.md](transfer-ignored-zones.md) | A transfer moved sessions out of their VM's zone |
| [transfer-restarted-host-timeout.md](transfer-restarted-host-timeout.md) | Each transfer restarted the host timeout of a paused VM's session |
| [transferred-session-loses-its-copies.md](transferred-session-loses-its-copies.md) | A transferred session stalled for 11 s after its VM left a cut-off host |
| [udp-segment-refused.md](udp-segment-refused.md) | Messages were dropped where Linux refuses UDP_SEGMENT |
| [unanswered-sessions-throttle-a-vm.md](unanswered-sessions-throttle-a-vm.md) | Unanswered sessions throttled a VM's other downloads |
| [unassigned-scope-fails-login.md](unassigned-scope-fails-login.md) | A scope of another application fails every login |
| [unit-end-kills-replaced-process.md](unit-end-kills-replaced-process.md) | After a reload, `systemctl kill` lost a replaced process's close records and usage |
| [unknown-field-gives-unlimited-token.md](unknown-field-gives-unlimited-token.md) | `CreateToken` with the JSON field `allow` returned a token without limits |
| [unreachable-public-address.md](unreachable-public-address.md) | A gateway without its public link, address or routes stayed in the DNS answers |
| [unread-ticket-resets-upload.md](unread-ticket-resets-upload.md) | With `terminate` and TLS 1.3, a client that sent and closed without a read lost its request |
| [unrepaired-tap-filters.md](unrepaired-tap-filters.md) | A replugged interface or a deleted qdisc was not repaired |
| [unseen-migration-loses-connections.md](unseen-migration-loses-connections.md) | A migration during an agent's restart lost the list of connections |
| [unused-spare-grant-lost.md](unused-spare-grant-lost.md) | A domain that moved on before its spare grant was used became unreachable |
| [unverified-replica-wins-a-tie.md](unverified-replica-wins-a-tie.md) | An old member's damaged replica replaced two verified ones |
| [upgrade-drops-backup-lists.md](upgrade-drops-backup-lists.md) | An upgrade in place of the backups left a lost gateway's clients without a reset |
| [upgrade-from-another-pid-namespace.md](upgrade-from-another-pid-namespace.md) | After an upgrade from another PID namespace, a frozen process's clients were never reset |
| [upload-after-guest-half-close.md](upload-after-guest-half-close.md) | An upload after the guest's half-close was lost behind its firewall |
| [upload-waits-for-its-retransmission-timer.md](upload-waits-for-its-retransmission-timer.md) | After a short outage, an upload waited seconds for the client's retransmission timer |
| [user-revocation-crosses-tenants.md](user-revocation-crosses-tenants.md) | A tenant's `user revoke` ended an operator's sessions in other tenants |
| [user-revocation-misses-address.md](user-revocation-misses-address.md) | `user revoke ADDRESS` left a login of that address |
| [user-revocation-misses-sessions.md](user-revocation-misses-sessions.md) | `user revoke` missed sessions whose tokens the store no longer had |
| [uuid-in-upper-case.md](uuid-in-upper-case.md) | A domain whose UUID was imported in upper case was not attached |
| [vanished-published-client-is-reset-late.md](vanished-published-client-is-reset-late.md) | The guest of a vanished published client is reset up to a tenth of the client timeout late |
| [verdict-before-first-claim.md](verdict-before-first-claim.md) | A guest was reset although the successor had its session |
| [void-grant-strands-guest.md](void-grant-strands-guest.md) | A guest ran on a host whose grant was void |
| [waiting-clients-affect-other-tenants.md](waiting-clients-affect-other-tenants.md) | One tenant's waiting clients make the others poll, and show in their retry delays |
| [waiting-clients-take-capacity.md](waiting-clients-take-capacity.md) | The clients of a filtered backend took all of a gateway's sessions |
| [watch-reads-damaged-record.md](watch-reads-damaged-record.md) | A watch that was behind returned a damaged record |
| [window-probes-end-sessions.md](window-probes-end-sessions.md) | A client's outage ended its session after 28 s |
| [window-steps-defeat-user-timeout.md](window-steps-defeat-user-timeout.md) | A published client that never read outlived its server's TCP_USER_TIMEOUT |
| [withheld-heartbeats.md](withheld-heartbeats.md) | Withheld heartbeats ended a healthy session with a short client timeout |
| [write-without-audit-record.md](write-without-audit-record.md) | A write committed without an audit record |
| [wrong-code-behind-a-proxy.md](wrong-code-behind-a-proxy.md) | Behind a proxy, a session that ends in an outage gets the wrong code |
| [zeroed-log-tail-loses-writes.md](zeroed-log-tail-loses-writes.md) | A single member lost confirmed writes to a zeroed sector near its log's end |
| [zeros-after-sequence-wrap.md](zeros-after-sequence-wrap.md) | An upload had eight zeros at offset 4 GiB |
