schema_version: 1
name: failures-published
description: failures.yaml with a third of each kind of session through a published service.
seed: 303
resources: {machine_count: 1, cores_per_machine: 32, memory_gib_per_machine: 128, file_descriptors_per_process: 20000, wall_time_limit_s: 360}
timeline:
  ramp_up_s: 45
  phases:
  - {name: before_faults, duration_s: 20, migrations_per_minute: 200, evacuation_fraction: 0.7, evacuating_host_count: 3}
  - {name: gateway_faults, duration_s: 110, migrations_per_minute: 200, evacuation_fraction: 0.7, evacuating_host_count: 3}
  - {name: network_faults, duration_s: 50, migrations_per_minute: 400, evacuation_fraction: 0.7, evacuating_host_count: 5}
  - {name: after_faults, duration_s: 20, migrations_per_minute: 200, evacuation_fraction: 0.7, evacuating_host_count: 3}
  verification_s: 15
fleet: {gateway_count: 6, host_count: 400, empty_host_count: 10, max_vms_per_host: 60, vm_count: 14000, overlay_count: 2000}
skew:
  overlay_size_zipf_exponent: 1.0
  vm_session_weight: {type: lognormal, p50: 1, p99: 10, max: 50}
  vm_without_sessions_fraction: 0.2
  shared_prefix_fraction: 0.8
  small_subnet_fraction: 0.3
  small_subnet_free_addresses: {type: uniform, min: 1, max: 4}
  hot_vms:
  - {name: hot_database, overlay_rank: 1, blackout_ms: {type: lognormal, p50: 300, p99: 1000, max: 1500}, sessions: {database: 1000, database_published: 500, download: 1}}
  - {name: hot_frontend, overlay_rank: 2, blackout_ms: {type: lognormal, p50: 200, p99: 700, max: 1000}, sessions: {push: 500, push_published: 250, upload: 1}}
sessions:
  concurrent_count: 120000
  load_balancer_pool_size: 4
  close_modes: {client_fin: 0.5, guest_fin: 0.25, half_close: 0.15, client_reset: 0.1}
  reconnect: {immediate_fraction: 0.8, initial_backoff_ms: 100, max_backoff_ms: 3000}
  kinds:
  - name: shell_idle
    session_count: 33570
    ingress_type: ssh
    stall_class: interactive
    sender: client
    interval_ms: {type: uniform, min: 20000, max: 60000}
    message_bytes: 64
    response_bytes: 40
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_idle_published
    session_count: 16785
    ingress_type: published
    stall_class: interactive
    sender: client
    interval_ms: {type: uniform, min: 20000, max: 60000}
    message_bytes: 64
    response_bytes: 40
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_silent
    session_count: 12000
    ingress_type: ssh
    stall_class: interactive
    sender: client
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_silent_published
    session_count: 6000
    ingress_type: published
    stall_class: interactive
    sender: client
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_typing
    session_count: 9600
    ingress_type: ssh
    stall_class: interactive
    sender: client
    active_s: {type: lognormal, p50: 4, p99: 30, max: 90}
    idle_s: {type: lognormal, p50: 45, p99: 900, max: 3000}
    interval_ms: 20
    message_bytes: 40
    response_bytes: {type: lognormal, p50: 40, p99: 900, max: 8000}
    lifetime_s: {type: lognormal, p50: 1800, p99: 30000, max: 90000}
  - name: shell_typing_published
    session_count: 4800
    ingress_type: published
    stall_class: interactive
    sender: client
    active_s: {type: lognormal, p50: 4, p99: 30, max: 90}
    idle_s: {type: lognormal, p50: 45, p99: 900, max: 3000}
    interval_ms: 20
    message_bytes: 40
    response_bytes: {type: lognormal, p50: 40, p99: 900, max: 8000}
    lifetime_s: {type: lognormal, p50: 1800, p99: 30000, max: 90000}
  - name: log_tail
    session_count: 3200
    ingress_type: ssh
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 600, p99: 9000, max: 30000}
    message_bytes: {type: lognormal, p50: 150, p99: 4000, max: 20000}
    lifetime_s: {type: lognormal, p50: 900, p99: 20000, max: 60000}
  - name: log_tail_published
    session_count: 1600
    ingress_type: published
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 600, p99: 9000, max: 30000}
    message_bytes: {type: lognormal, p50: 150, p99: 4000, max: 20000}
    lifetime_s: {type: lognormal, p50: 900, p99: 20000, max: 60000}
  - name: database
    session_count: 16000
    ingress_type: port_forward
    stall_class: interactive
    sender: client
    active_s: {type: lognormal, p50: 1, p99: 10, max: 40}
    idle_s: {type: lognormal, p50: 30, p99: 600, max: 1800}
    interval_ms: {type: lognormal, p50: 30, p99: 500, max: 2000}
    message_bytes: {type: lognormal, p50: 200, p99: 3000, max: 30000}
    response_bytes: {type: lognormal, p50: 800, p99: 60000, max: 250000}
    lifetime_s: {type: uniform, min: 1500, max: 1800}
  - name: database_published
    session_count: 8000
    ingress_type: published
    stall_class: interactive
    sender: client
    active_s: {type: lognormal, p50: 1, p99: 10, max: 40}
    idle_s: {type: lognormal, p50: 30, p99: 600, max: 1800}
    interval_ms: {type: lognormal, p50: 30, p99: 500, max: 2000}
    message_bytes: {type: lognormal, p50: 200, p99: 3000, max: 30000}
    response_bytes: {type: lognormal, p50: 800, p99: 60000, max: 250000}
    lifetime_s: {type: uniform, min: 1500, max: 1800}
  - name: http
    session_count: 800
    ingress_type: load_balanced
    stall_class: interactive
    sender: client
    interval_ms: {type: exponential, mean: 1000}
    message_bytes: {type: lognormal, p50: 500, p99: 6000, max: 40000}
    response_bytes: {type: lognormal, p50: 4000, p99: 100000, max: 250000}
    lifetime_s: {type: lognormal, p50: 3, p99: 30, max: 60}
  - name: http_published
    session_count: 400
    ingress_type: published
    stall_class: interactive
    sender: client
    interval_ms: {type: exponential, mean: 1000}
    message_bytes: {type: lognormal, p50: 500, p99: 6000, max: 40000}
    response_bytes: {type: lognormal, p50: 4000, p99: 100000, max: 250000}
    lifetime_s: {type: lognormal, p50: 3, p99: 30, max: 60}
  - name: push
    session_count: 4800
    ingress_type: load_balanced
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 2500, p99: 30000, max: 60000}
    message_bytes: {type: lognormal, p50: 200, p99: 4000, max: 30000}
    lifetime_s: {type: lognormal, p50: 300, p99: 8000, max: 30000}
  - name: push_published
    session_count: 2400
    ingress_type: published
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 2500, p99: 30000, max: 60000}
    message_bytes: {type: lognormal, p50: 200, p99: 4000, max: 30000}
    lifetime_s: {type: lognormal, p50: 300, p99: 8000, max: 30000}
  - name: upload
    session_count: 10
    ingress_type: ssh
    stall_class: bulk
    sender: client
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: upload_published
    session_count: 5
    ingress_type: published
    stall_class: bulk
    sender: client
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: download
    session_count: 10
    ingress_type: port_forward
    stall_class: bulk
    sender: guest
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: download_published
    session_count: 5
    ingress_type: published
    stall_class: bulk
    sender: guest
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: slow_reader
    session_count: 10
    ingress_type: port_forward
    stall_class: backpressure
    sender: guest
    interval_ms: 50
    message_bytes: 16384
    read_bytes_per_s: 30000
    lifetime_s: {type: lognormal, p50: 120, p99: 600, max: 1200}
  - name: slow_reader_published
    session_count: 5
    ingress_type: published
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
  - {at_s: 29.8, vm: hot_database, blackout_ms: 800, outcome: complete, destination: random}
  - {at_s: 60, vm: hot_frontend, blackout_ms: 3100, outcome: complete, destination: random}
  - {at_s: 145, vm: hot_database, blackout_ms: 3100, outcome: complete, destination: previous}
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
- {at_s: 22, type: gateway_freeze, gateway: 0, duration_s: 1.5}
- {at_s: 30, type: gateway_kill, gateway: 1, restart_after_s: 15}
- {at_s: 50, type: gateway_control_partition, gateway: 2, duration_s: 20}
- {at_s: 60, type: gateway_machine_loss, gateway: 3, restart_after_s: 20}
- {at_s: 85, type: gateway_drain, gateway: 5}
- {at_s: 90, type: control_plane_outage, mode: partition, duration_s: 15}
- {at_s: 95, type: gateway_freeze, gateway: 4, duration_s: 10}
- {at_s: 120, type: connection_burst, kind: database, session_count: 3000, duration_s: 1, lifetime_s: {type: uniform, min: 5, max: 15}}
- {at_s: 135, type: network_change, duration_s: 30, loss_fraction: 0.01, duplicate_fraction: 0.005, reorder_fraction: 0.02, reorder_delay_ms: 5}
- {at_s: 140, type: vm_delete_reuse, vm_count: 50, new_owner: same_overlay, placement: same_host, reuse_delay_ms: {type: uniform, min: 10, max: 500}}
- {at_s: 150, type: vm_delete_reuse, vm_count: 20, new_owner: other_tenant, placement: previous_host, reuse_delay_ms: {type: uniform, min: 10, max: 500}}
- {at_s: 155, type: old_host_loss, delay_after_resume_ms: 0, restart_after_s: 15}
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
  connect_p99_ms: 50
  reconnect_max_ms: 8000
  gateway_memory_per_session_max_kib: 32
  phases:
  - {phase: before_faults, migration_count_min: 46, stall_p99_ms: 10, stall_max_ms: 200, unaffected_latency_p99_ms: 5, refusal_fraction_max: 0.001}
  - {phase: gateway_faults, migration_count_min: 256, stall_p99_ms: 100, stall_max_ms: 2000, unaffected_latency_p99_ms: 50, refusal_fraction_max: null}
  - {phase: network_faults, migration_count_min: 233, stall_p99_ms: null, stall_max_ms: 2000, unaffected_latency_p99_ms: null, refusal_fraction_max: null}
  - {phase: after_faults, migration_count_min: 46, stall_p99_ms: 20, stall_max_ms: 200, unaffected_latency_p99_ms: 10, refusal_fraction_max: 0.005}
