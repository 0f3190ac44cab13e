schema_version: 1
name: defects
description: A tiny fleet that the product passes, and that each defect of defects_test.go fails.
seed: 7
timeline:
  ramp_up_s: 2
  phases:
  - {name: storm, duration_s: 3, migrations_per_minute: 300}
  - {name: quiet, duration_s: 3}
  - {name: faults, duration_s: 11}
  verification_s: 15
fleet: {gateway_count: 3, host_count: 4, max_vms_per_host: 20, vm_count: 20, overlay_count: 4}
sessions:
  concurrent_count: 100
  reconnect: {immediate_fraction: 1, initial_backoff_ms: 100, max_backoff_ms: 500}
  kinds:
  - {name: shell, session_count: 100, ingress_type: ssh, stall_class: interactive, interval_ms: 500, message_bytes: 64, response_bytes: 64}
migration: {precopy_s: 0.1, blackout_ms: 100}
faults:
# The delay keeps packets for the deleted VMs in flight until their addresses have new owners.
- {at_s: 6.1, type: network_change, duration_s: 1.4, one_way_delay_ms: 400}
- {at_s: 6.6, type: vm_delete_reuse, vm_count: 4, new_owner: same_overlay, placement: same_host, reuse_delay_ms: 1}
- {at_s: 8.5, type: control_plane_outage, mode: kill, duration_s: 4}
# Fallback tickets work for the first 3 s of the outage.
- {at_s: 12, type: gateway_kill, gateway: 1}
expected:
  counts: {lost_sessions: 0, wrong_bytes: 0, misdelivered_bytes: 0, assignments_without_coverage: 0, unreachable_overlays: 0}
  reconnect_max_ms: 10000
  phases:
  - {phase: storm, stall_max_ms: 2000}
  - {phase: faults, stall_max_ms: 2000}
