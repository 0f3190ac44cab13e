schema_version: 1
name: stranded
description: A gateway with 20,000 mostly idle sessions loses its machine, and then another freezes. A third of the sessions are published, and their clients return over 15 s.
seed: 606
resources: {machine_count: 1, cores_per_machine: 32, memory_gib_per_machine: 128, file_descriptors_per_process: 20000, wall_time_limit_s: 200}
timeline:
  ramp_up_s: 35
  phases:
  - {name: before_faults, duration_s: 5, migrations_per_minute: 200, evacuation_fraction: 0, evacuating_host_count: 0}
  - {name: gateway_faults, duration_s: 60, migrations_per_minute: 200, evacuation_fraction: 0, evacuating_host_count: 0}
  verification_s: 15
fleet: {gateway_count: 3, host_count: 100, empty_host_count: 5, max_vms_per_host: 60, vm_count: 4000, overlay_count: 600}
skew:
  overlay_size_zipf_exponent: 1.0
  vm_session_weight: {type: lognormal, p50: 1, p99: 10, max: 50}
  vm_without_sessions_fraction: 0.2
  shared_prefix_fraction: 0.8
  hot_vms:
  - {name: hot_database, overlay_rank: 1, blackout_ms: {type: lognormal, p50: 300, p99: 1000, max: 1500}, sessions: {idle: 1000, idle_published: 500}}
sessions:
  concurrent_count: 63000
  load_balancer_pool_size: 4
  close_modes: {client_fin: 0.5, guest_fin: 0.25, half_close: 0.15, client_reset: 0.1}
  reconnect: {immediate_fraction: 0.05, initial_backoff_ms: 15000, max_backoff_ms: 15000}
  kinds:
  - name: idle
    session_count: 38000
    ingress_type: ssh
    stall_class: interactive
    sender: client
    interval_ms: {type: uniform, min: 20000, max: 60000}
    message_bytes: 64
    response_bytes: 40
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: idle_published
    session_count: 19000
    ingress_type: published
    stall_class: interactive
    sender: client
    interval_ms: {type: uniform, min: 20000, max: 60000}
    message_bytes: 64
    response_bytes: 40
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: push
    session_count: 4000
    ingress_type: load_balanced
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 2500, p99: 30000, max: 60000}
    message_bytes: {type: lognormal, p50: 200, p99: 4000, max: 30000}
    lifetime_s: {type: lognormal, p50: 300, p99: 8000, max: 30000}
  - name: push_published
    session_count: 2000
    ingress_type: published
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 2500, p99: 30000, max: 60000}
    message_bytes: {type: lognormal, p50: 200, p99: 4000, max: 30000}
    lifetime_s: {type: lognormal, p50: 300, p99: 8000, max: 30000}
migration:
  precopy_s: {type: lognormal, p50: 2, p99: 8, max: 15}
  blackout_ms: {type: lognormal, p50: 65, p99: 390, max: 2000}
  abort: {before_pause_fraction: 0.02, after_pause_fraction: 0.03}
  scripted:
  - {at_s: 9.8, vm: hot_database, blackout_ms: 800, outcome: complete, destination: random}
probes:
  mode_fractions: {client_only: 0.4, guest_only: 0.2, both: 0.2, deferred: 0.2}
  message_bytes: 48
  deferred_delay_s: {type: uniform, min: 3, max: 20}
faults:
- {at_s: 10, type: gateway_machine_loss, gateway: 1, restart_after_s: 8}
- {at_s: 38, type: gateway_freeze, gateway: 2, duration_s: 10}
expected:
  counts:
    lost_sessions: 0
    wrong_bytes: 0
    misdelivered_bytes: 0
    silent_hangs: 0
    false_end_of_stream: 0
    assignments_without_coverage: 0
    assignments_to_draining_gateway: 0
    premature_address_reuses: 0
    unreachable_overlays: 0
    leaked_sessions: 0
    leaked_addresses: 0
  reset_max_ms: 5000
  phases:
  - {phase: gateway_faults, stall_max_ms: 2000}
