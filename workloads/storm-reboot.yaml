schema_version: 1
name: storm-reboot
description: The load of storm.yaml, while every gateway is rebooted in turn and the fleet is then rebalanced.
seed: 202
resources: {machine_count: 1, cores_per_machine: 32, memory_gib_per_machine: 128, file_descriptors_per_process: 20000, wall_time_limit_s: 300}
timeline:
  ramp_up_s: 30
  phases:
  - {name: baseline, duration_s: 10, migrations_per_minute: 0, evacuation_fraction: 0, evacuating_host_count: 0}
  - {name: customer_rate, duration_s: 90, migrations_per_minute: 200, evacuation_fraction: 0.7, evacuating_host_count: 3}
  - {name: tenfold_rate, duration_s: 45, migrations_per_minute: 2000, evacuation_fraction: 0.7, evacuating_host_count: 25}
  verification_s: 15
fleet: {gateway_count: 4, host_count: 300, empty_host_count: 10, max_vms_per_host: 60, vm_count: 10000, overlay_count: 1500}
skew:
  overlay_size_zipf_exponent: 1.0
  vm_session_weight: {type: lognormal, p50: 1, p99: 10, max: 50}
  vm_without_sessions_fraction: 0.2
  shared_prefix_fraction: 0.8
  small_subnet_fraction: 0.3
  small_subnet_free_addresses: {type: uniform, min: 1, max: 4}
  hot_vms:
  - {name: hot_database, overlay_rank: 1, blackout_ms: {type: lognormal, p50: 300, p99: 1000, max: 1500}, sessions: {database: 1500, download: 1}}
  - {name: hot_frontend, overlay_rank: 2, blackout_ms: {type: lognormal, p50: 200, p99: 700, max: 1000}, sessions: {push: 750, upload: 1}}
sessions:
  concurrent_count: 75000
  load_balancer_pool_size: 4
  close_modes: {client_fin: 0.5, guest_fin: 0.25, half_close: 0.15, client_reset: 0.1}
  reconnect: {immediate_fraction: 0.8, initial_backoff_ms: 100, max_backoff_ms: 3000}
  kinds:
  - name: shell_idle
    session_count: 31455
    ingress_type: ssh
    stall_class: interactive
    sender: client
    interval_ms: {type: uniform, min: 20000, max: 60000}
    message_bytes: 64
    response_bytes: 40
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_silent
    session_count: 11250
    ingress_type: ssh
    stall_class: interactive
    sender: client
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_typing
    session_count: 9000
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
    session_count: 3000
    ingress_type: ssh
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 600, p99: 9000, max: 30000}
    message_bytes: {type: lognormal, p50: 150, p99: 4000, max: 20000}
    lifetime_s: {type: lognormal, p50: 900, p99: 20000, max: 60000}
  - name: database
    session_count: 15000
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
    session_count: 750
    ingress_type: load_balanced
    stall_class: interactive
    sender: client
    interval_ms: {type: exponential, mean: 1000}
    message_bytes: {type: lognormal, p50: 500, p99: 6000, max: 40000}
    response_bytes: {type: lognormal, p50: 4000, p99: 100000, max: 250000}
    lifetime_s: {type: lognormal, p50: 3, p99: 30, max: 60}
  - name: push
    session_count: 4500
    ingress_type: load_balanced
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 2500, p99: 30000, max: 60000}
    message_bytes: {type: lognormal, p50: 200, p99: 4000, max: 30000}
    lifetime_s: {type: lognormal, p50: 300, p99: 8000, max: 30000}
  - name: upload
    session_count: 15
    ingress_type: ssh
    stall_class: bulk
    sender: client
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: download
    session_count: 15
    ingress_type: port_forward
    stall_class: bulk
    sender: guest
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: slow_reader
    session_count: 15
    ingress_type: port_forward
    stall_class: backpressure
    sender: guest
    interval_ms: 50
    message_bytes: 16384
    read_bytes_per_s: 30000
    lifetime_s: {type: lognormal, p50: 120, p99: 600, max: 1200}
migration:
  precopy_s: {type: lognormal, p50: 2, p99: 8, max: 15}
  blackout_ms: {type: lognormal, p50: 65, p99: 390, max: 2000}
  evacuation: {max_concurrent_per_host: 4, reboot_delay_s: {type: uniform, min: 0.5, max: 3}, reboot_duration_s: {type: uniform, min: 15, max: 30}}
  chain: {fraction: 0.05, extra_hop_count: {type: uniform, min: 1, max: 3}, gap_ms: {type: lognormal, p50: 500, p99: 5000, max: 10000}, return_fraction: 0.4}
  abort: {before_pause_fraction: 0.02, after_pause_fraction: 0.03}
  scripted:
  - {at_s: 20, vm: hot_database, blackout_ms: 500, outcome: complete, destination: random}
  - {at_s: 30, vm: random, blackout_ms: 3100, outcome: complete, destination: random}
  - {at_s: 40, vm: random, blackout_ms: 6300, outcome: complete, destination: random}
  - {at_s: 50, vm: random, blackout_ms: 30000, outcome: complete, destination: random}
  - {at_s: 60, vm: hot_frontend, blackout_ms: 300, outcome: abort_after_pause, destination: random}
  - {at_s: 70, vm: hot_frontend, blackout_ms: 300, outcome: complete, destination: random}
  - {at_s: 120, vm: hot_database, blackout_ms: 700, outcome: complete, destination: previous}
probes:
  mode_fractions: {client_only: 0.4, guest_only: 0.2, both: 0.2, deferred: 0.2}
  message_bytes: 48
  deferred_delay_s: {type: uniform, min: 3, max: 20}
location_updates:
  delay_ms: {type: lognormal, p50: 300, p99: 5000, max: 10000}
  drop_fraction: 0.01
  duplicate_fraction: 0.02
  duplicate_delay_ms: {type: uniform, min: 500, max: 15000}
  slow_gateways:
  - {gateway: 0, extra_delay_ms: 3000}
network: {one_way_delay_ms: 0, jitter_ms: 0, loss_fraction: 0, duplicate_fraction: 0, reorder_fraction: 0, reorder_delay_ms: 0, mtu_bytes: 1500}
faults:
- {at_s: 15, type: gateway_rolling_reboot, restart_after_s: 10}
- {at_s: 125, type: gateway_rebalance}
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
  drain_max_ms: 50000 # 20 s, and the longest blackout, which a drain must outlast
  transfer_gap_max_ms: 2000
  phases:
  - {phase: baseline, refusal_fraction_max: 0.001}
  - {phase: customer_rate, migration_count_min: 210, stall_max_ms: 2000, refusal_fraction_max: 0.001}
  - {phase: tenfold_rate, migration_count_min: 1050, stall_max_ms: 2000, refusal_fraction_max: 0.001}
