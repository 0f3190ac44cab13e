schema_version: 1
name: short
description: A tiny fleet under each fault that needs no root.
seed: 1
timeline:
  ramp_up_s: 2
  phases:
  - {name: faults, duration_s: 12, migrations_per_minute: 180, evacuation_fraction: 0.8, evacuating_host_count: 1}
  verification_s: 15
fleet: {gateway_count: 3, host_count: 6, empty_host_count: 1, max_vms_per_host: 20, vm_count: 20, overlay_count: 12}
skew:
  overlay_size_zipf_exponent: 1
  shared_prefix_fraction: 0.8
  hot_vms:
  - {name: hot, overlay_rank: 1, sessions: {shell: 6}}
sessions:
  concurrent_count: 50
  load_balancer_pool_size: 2
  close_modes: {client_fin: 0.25, guest_fin: 0.25, half_close: 0.25, client_reset: 0.25}
  reconnect: {immediate_fraction: 0.5, initial_backoff_ms: 100, max_backoff_ms: 1000}
  kinds:
  - {name: shell, session_count: 45, ingress_type: ssh, stall_class: interactive, interval_ms: 1000, message_bytes: 64, response_bytes: 64}
  - {name: push, session_count: 5, ingress_type: load_balanced, stall_class: interactive, sender: guest, interval_ms: 500, message_bytes: 2000, lifetime_s: 4}
migration:
  precopy_s: 0.2
  blackout_ms: {type: uniform, min: 50, max: 200}
  evacuation: {max_concurrent_per_host: 2, reboot_delay_s: 0.2, reboot_duration_s: 1}
  chain: {fraction: 0.2, extra_hop_count: 1, gap_ms: 100, return_fraction: 0.5}
  abort: {before_pause_fraction: 0.1, after_pause_fraction: 0.1}
  scripted:
  - {at_s: 0.5, vm: hot, blackout_ms: 300}
probes:
  mode_fractions: {client_only: 0.25, guest_only: 0.25, both: 0.25, deferred: 0.25}
  message_bytes: 48
  deferred_delay_s: 1
location_updates: {delay_ms: 200, drop_fraction: 0.01}
faults:
- {at_s: 2, type: gateway_freeze, gateway: 0, duration_s: 0.3}
# The open sessions are counted at 2 s. A VM can have over 5% of them, so the deletions follow that.
- {at_s: 2.3, type: vm_delete_reuse, vm_count: 1, new_owner: same_overlay, placement: random, reuse_delay_ms: 50}
- {at_s: 2.6, type: vm_delete_reuse, vm_count: 1, new_owner: other_tenant, placement: same_host, reuse_delay_ms: 50}
- {at_s: 3, type: network_change, duration_s: 1, duplicate_fraction: 0.1, jitter_ms: 2}
- {at_s: 3, type: connection_burst, kind: shell, session_count: 10, duration_s: 0.5, lifetime_s: 1}
- {at_s: 4, type: old_host_loss, restart_after_s: 1}
- {at_s: 6, type: gateway_kill, gateway: 1, restart_after_s: 1}
- {at_s: 7, type: gateway_drain, gateway: 2}
- {at_s: 9, type: control_plane_outage, mode: kill, duration_s: 0.5}
expected:
  counts:
    lost_sessions: 0
    wrong_bytes: 0
    misdelivered_bytes: 0
    false_end_of_stream: 0
    assignments_to_draining_gateway: 0
    premature_address_reuses: 0
    unreachable_overlays: 0
    leaked_sessions: 0
    leaked_addresses: 0
  phases:
  - {phase: faults, migration_count_min: 15}
