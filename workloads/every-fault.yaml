schema_version: 1
name: every-fault
description: The smoke fleet under every fault type. Checks the promises only. Partitions and machine loss need root.
seed: 505
resources: {machine_count: 1, cores_per_machine: 2, memory_gib_per_machine: 4, file_descriptors_per_process: 20000, wall_time_limit_s: 120}
timeline:
  ramp_up_s: 4
  phases:
  - {name: storm, duration_s: 10, migrations_per_minute: 300, evacuation_fraction: 0.7, evacuating_host_count: 1}
  - {name: faults, duration_s: 56, migrations_per_minute: 200, evacuation_fraction: 0.7, evacuating_host_count: 1}
  verification_s: 6
fleet: {gateway_count: 4, host_count: 12, empty_host_count: 2, max_vms_per_host: 60, vm_count: 200, overlay_count: 40}
skew:
  overlay_size_zipf_exponent: 1.0
  vm_session_weight: {type: lognormal, p50: 1, p99: 10, max: 50}
  vm_without_sessions_fraction: 0.2
  shared_prefix_fraction: 0.8
  small_subnet_fraction: 0.3
  small_subnet_free_addresses: {type: uniform, min: 1, max: 4}
  hot_vms:
  - {name: hot_database, overlay_rank: 1, blackout_ms: {type: lognormal, p50: 300, p99: 1000, max: 1500}, sessions: {database: 60, download: 1}}
  - {name: hot_frontend, overlay_rank: 2, blackout_ms: {type: lognormal, p50: 200, p99: 700, max: 1000}, sessions: {push: 30, upload: 1}}
sessions:
  concurrent_count: 1500
  load_balancer_pool_size: 4
  close_modes: {client_fin: 0.5, guest_fin: 0.25, half_close: 0.15, client_reset: 0.1}
  reconnect: {immediate_fraction: 0.8, initial_backoff_ms: 100, max_backoff_ms: 3000}
  kinds:
  - name: shell_idle
    session_count: 624
    ingress_type: ssh
    stall_class: interactive
    sender: client
    interval_ms: {type: uniform, min: 20000, max: 60000}
    message_bytes: 64
    response_bytes: 40
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_silent
    session_count: 225
    ingress_type: ssh
    stall_class: interactive
    sender: client
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_typing
    session_count: 180
    ingress_type: ssh
    stall_class: interactive
    sender: client
    active_s: {type: lognormal, p50: 4, p99: 30, max: 90}
    idle_s: {type: lognormal, p50: 45, p99: 900, max: 3000}
    interval_ms: 20
    message_bytes: 40
    response_bytes: {type: lognormal, p50: 40, p99: 900, max: 8000}
    lifetime_s: {type: lognormal, p50: 1800, p99: 30000, max: 90000}
  - name: log_tail
    session_count: 60
    ingress_type: ssh
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 600, p99: 9000, max: 30000}
    message_bytes: {type: lognormal, p50: 150, p99: 4000, max: 20000}
    lifetime_s: {type: lognormal, p50: 900, p99: 20000, max: 60000}
  - name: database
    session_count: 300
    ingress_type: port_forward
    stall_class: interactive
    sender: client
    active_s: {type: lognormal, p50: 1, p99: 10, max: 40}
    idle_s: {type: lognormal, p50: 30, p99: 600, max: 1800}
    interval_ms: {type: lognormal, p50: 30, p99: 500, max: 2000}
    message_bytes: {type: lognormal, p50: 200, p99: 3000, max: 30000}
    response_bytes: {type: lognormal, p50: 800, p99: 60000, max: 250000}
    lifetime_s: {type: uniform, min: 1500, max: 1800}
  - name: http
    session_count: 15
    ingress_type: load_balanced
    stall_class: interactive
    sender: client
    interval_ms: {type: exponential, mean: 1000}
    message_bytes: {type: lognormal, p50: 500, p99: 6000, max: 40000}
    response_bytes: {type: lognormal, p50: 4000, p99: 100000, max: 250000}
    lifetime_s: {type: lognormal, p50: 3, p99: 30, max: 60}
  - name: push
    session_count: 90
    ingress_type: load_balanced
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 2500, p99: 30000, max: 60000}
    message_bytes: {type: lognormal, p50: 200, p99: 4000, max: 30000}
    lifetime_s: {type: lognormal, p50: 300, p99: 8000, max: 30000}
  - name: upload
    session_count: 2
    ingress_type: ssh
    stall_class: bulk
    sender: client
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: download
    session_count: 2
    ingress_type: port_forward
    stall_class: bulk
    sender: guest
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: slow_reader
    session_count: 2
    ingress_type: port_forward
    stall_class: backpressure
    sender: guest
    interval_ms: 50
    message_bytes: 16384
    read_bytes_per_s: 30000
    lifetime_s: {type: lognormal, p50: 120, p99: 600, max: 1200}
migration:
  precopy_s: {type: lognormal, p50: 0.5, p99: 1.5, max: 2}
  blackout_ms: {type: lognormal, p50: 65, p99: 390, max: 2000}
  evacuation: {max_concurrent_per_host: 4, reboot_delay_s: {type: uniform, min: 0.5, max: 3}, reboot_duration_s: {type: uniform, min: 3, max: 5}}
  chain: {fraction: 0.05, extra_hop_count: {type: uniform, min: 1, max: 3}, gap_ms: {type: lognormal, p50: 500, p99: 5000, max: 10000}, return_fraction: 0.4}
  abort: {before_pause_fraction: 0.02, after_pause_fraction: 0.03}
  scripted:
  - {at_s: 3, vm: hot_database, blackout_ms: 300, outcome: complete, destination: random}
  - {at_s: 6, vm: random, blackout_ms: 3100, outcome: complete, destination: random}
  - {at_s: 9, vm: hot_database, blackout_ms: 200, outcome: complete, destination: previous}
probes:
  mode_fractions: {client_only: 0.4, guest_only: 0.2, both: 0.2, deferred: 0.2}
  message_bytes: 48
  deferred_delay_s: {type: uniform, min: 3, max: 20}
location_updates:
  delay_ms: {type: lognormal, p50: 200, p99: 2000, max: 4000}
  drop_fraction: 0.01
  duplicate_fraction: 0.02
  duplicate_delay_ms: {type: uniform, min: 500, max: 15000}
  slow_gateways:
  - {gateway: 0, extra_delay_ms: 3000}
network: {one_way_delay_ms: 0, jitter_ms: 0, loss_fraction: 0, duplicate_fraction: 0, reorder_fraction: 0, reorder_delay_ms: 0, mtu_bytes: 1500}
faults:
- {at_s: 11, type: gateway_freeze, gateway: 0, duration_s: 1.5}
- {at_s: 14, type: gateway_kill, gateway: 1, restart_after_s: 5}
- {at_s: 18, type: gateway_control_partition, gateway: 2, duration_s: 8}
- {at_s: 23, type: gateway_machine_loss, gateway: 3, restart_after_s: 7}
- {at_s: 33, type: control_plane_outage, mode: partition, duration_s: 8}
- {at_s: 35, type: gateway_freeze, gateway: 0, duration_s: 6}
- {at_s: 45, type: gateway_drain, gateway: 2}
- {at_s: 46, type: connection_burst, kind: database, session_count: 100, duration_s: 1, lifetime_s: {type: uniform, min: 2, max: 6}}
- {at_s: 48, type: network_change, duration_s: 8, loss_fraction: 0.01, duplicate_fraction: 0.005, reorder_fraction: 0.02, reorder_delay_ms: 5}
- {at_s: 50, type: vm_delete_reuse, vm_count: 5, new_owner: same_overlay, placement: random, reuse_delay_ms: {type: uniform, min: 10, max: 500}}
- {at_s: 52, type: vm_delete_reuse, vm_count: 2, new_owner: other_tenant, placement: previous_host, reuse_delay_ms: {type: uniform, min: 10, max: 500}}
- {at_s: 54, type: old_host_loss, delay_after_resume_ms: 0, restart_after_s: 4}
- {at_s: 58, type: control_plane_outage, mode: kill, duration_s: 2}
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
  vm_loss_reset_max_ms: 20000
  pause_delay_max_ms: 250
  bulk_catch_up_max_ms: 3000
  connect_p99_ms: null
  reconnect_max_ms: 15000
  gateway_memory_per_session_max_kib: null
  phases:
  - {phase: storm, migration_count_min: 25, stall_p99_ms: null, stall_max_ms: 2000, unaffected_latency_p99_ms: null, refusal_fraction_max: null}
  - {phase: faults, migration_count_min: 130, stall_p99_ms: null, stall_max_ms: 2000, unaffected_latency_p99_ms: null, refusal_fraction_max: null}
