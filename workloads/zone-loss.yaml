schema_version: 1
name: zone-loss
description: The mix of gentrix.yaml with 1,000,000 sessions in three zones, through a storm and the loss of the third zone.
seed: 909
resources: {machine_count: 256, cores_per_machine: 4, memory_gib_per_machine: 16, file_descriptors_per_process: 20000, wall_time_limit_s: 1000}
timeline:
  ramp_up_s: 150
  phases:
  - {name: baseline, duration_s: 10, migrations_per_minute: 0, evacuation_fraction: 0, evacuating_host_count: 0}
  - {name: storm, duration_s: 70, migrations_per_minute: 6700, evacuation_fraction: 0.7, evacuating_host_count: 167}
  - {name: zone_loss, duration_s: 110, migrations_per_minute: 2010, evacuation_fraction: 0, evacuating_host_count: 0}
  verification_s: 40
fleet: {gateway_count: 96, host_count: 4000, empty_host_count: 100, max_vms_per_host: 60, vm_count: 130000, overlay_count: 20000, zone_count: 3}
skew:
  overlay_size_zipf_exponent: 1.0
  vm_session_weight: {type: lognormal, p50: 1, p99: 10, max: 50}
  vm_without_sessions_fraction: 0.2
  shared_prefix_fraction: 0.8
  small_subnet_fraction: 0.3
  small_subnet_free_addresses: {type: uniform, min: 1, max: 4}
  hot_vms:
  - {name: hot_database, overlay_rank: 1, blackout_ms: {type: lognormal, p50: 300, p99: 1000, max: 1500}, sessions: {database: 2500, download: 1}}
  - {name: hot_frontend, overlay_rank: 2, blackout_ms: {type: lognormal, p50: 200, p99: 700, max: 1000}, sessions: {push: 1250, upload: 1}}
sessions:
  concurrent_count: 1000000
  load_balancer_pool_size: 4
  close_modes: {client_fin: 0.5, guest_fin: 0.25, half_close: 0.15, client_reset: 0.1}
  reconnect: {immediate_fraction: 0.8, initial_backoff_ms: 100, max_backoff_ms: 3000}
  kinds:
  - name: shell_idle
    session_count: 419400
    ingress_type: ssh
    stall_class: interactive
    sender: client
    interval_ms: {type: uniform, min: 20000, max: 60000}
    message_bytes: 64
    response_bytes: 40
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_silent
    session_count: 150000
    ingress_type: ssh
    stall_class: interactive
    sender: client
    lifetime_s: {type: lognormal, p50: 7200, p99: 90000, max: 400000}
  - name: shell_typing
    session_count: 120000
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
    session_count: 40000
    ingress_type: ssh
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 600, p99: 9000, max: 30000}
    message_bytes: {type: lognormal, p50: 150, p99: 4000, max: 20000}
    lifetime_s: {type: lognormal, p50: 900, p99: 20000, max: 60000}
  - name: database
    session_count: 200000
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
    session_count: 10000
    ingress_type: load_balanced
    stall_class: interactive
    sender: client
    interval_ms: {type: exponential, mean: 1000}
    message_bytes: {type: lognormal, p50: 500, p99: 6000, max: 40000}
    response_bytes: {type: lognormal, p50: 4000, p99: 100000, max: 250000}
    lifetime_s: {type: lognormal, p50: 3, p99: 30, max: 60}
  - name: push
    session_count: 60000
    ingress_type: load_balanced
    stall_class: interactive
    sender: guest
    interval_ms: {type: lognormal, p50: 2500, p99: 30000, max: 60000}
    message_bytes: {type: lognormal, p50: 200, p99: 4000, max: 30000}
    lifetime_s: {type: lognormal, p50: 300, p99: 8000, max: 30000}
  - name: upload
    session_count: 200
    ingress_type: ssh
    stall_class: bulk
    sender: client
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: download
    session_count: 200
    ingress_type: port_forward
    stall_class: bulk
    sender: guest
    interval_ms: 10
    message_bytes: 16384
    lifetime_s: {type: lognormal, p50: 60, p99: 900, max: 3000}
  - name: slow_reader
    session_count: 200
    ingress_type: port_forward
    stall_class: backpressure
    sender: guest
    interval_ms: 50
    message_bytes: 16384
    read_bytes_per_s: 30000
    lifetime_s: {type: lognormal, p50: 120, p99: 600, max: 1200}
migration:
  precopy_s: {type: lognormal, p50: 3, p99: 15, max: 30}
  blackout_ms: {type: lognormal, p50: 65, p99: 390, max: 2000}
  evacuation: {max_concurrent_per_host: 4, reboot_delay_s: {type: uniform, min: 0.5, max: 3}, reboot_duration_s: {type: uniform, min: 60, max: 120}}
  chain: {fraction: 0.05, extra_hop_count: {type: uniform, min: 1, max: 3}, gap_ms: {type: lognormal, p50: 500, p99: 5000, max: 10000}, return_fraction: 0.4}
  abort: {before_pause_fraction: 0.02, after_pause_fraction: 0.03}
  scripted:
  - {at_s: 25, vm: hot_database, blackout_ms: 500, outcome: complete, destination: random}
  - {at_s: 35, vm: random, blackout_ms: 6300, outcome: complete, destination: random}
  - {at_s: 50, vm: hot_frontend, blackout_ms: 300, outcome: complete, destination: random}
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
# The topology gives the host machines of that zone `loss_at_s: 90`, and its control machine is cut off from outside.
faults:
- {at_s: 90, type: gateway_machine_loss, gateway: 2}
- {at_s: 90, type: gateway_machine_loss, gateway: 5}
- {at_s: 90, type: gateway_machine_loss, gateway: 8}
- {at_s: 90, type: gateway_machine_loss, gateway: 11}
- {at_s: 90, type: gateway_machine_loss, gateway: 14}
- {at_s: 90, type: gateway_machine_loss, gateway: 17}
- {at_s: 90, type: gateway_machine_loss, gateway: 20}
- {at_s: 90, type: gateway_machine_loss, gateway: 23}
- {at_s: 90, type: gateway_machine_loss, gateway: 26}
- {at_s: 90, type: gateway_machine_loss, gateway: 29}
- {at_s: 90, type: gateway_machine_loss, gateway: 32}
- {at_s: 90, type: gateway_machine_loss, gateway: 35}
- {at_s: 90, type: gateway_machine_loss, gateway: 38}
- {at_s: 90, type: gateway_machine_loss, gateway: 41}
- {at_s: 90, type: gateway_machine_loss, gateway: 44}
- {at_s: 90, type: gateway_machine_loss, gateway: 47}
- {at_s: 90, type: gateway_machine_loss, gateway: 50}
- {at_s: 90, type: gateway_machine_loss, gateway: 53}
- {at_s: 90, type: gateway_machine_loss, gateway: 56}
- {at_s: 90, type: gateway_machine_loss, gateway: 59}
- {at_s: 90, type: gateway_machine_loss, gateway: 62}
- {at_s: 90, type: gateway_machine_loss, gateway: 65}
- {at_s: 90, type: gateway_machine_loss, gateway: 68}
- {at_s: 90, type: gateway_machine_loss, gateway: 71}
- {at_s: 90, type: gateway_machine_loss, gateway: 74}
- {at_s: 90, type: gateway_machine_loss, gateway: 77}
- {at_s: 90, type: gateway_machine_loss, gateway: 80}
- {at_s: 90, type: gateway_machine_loss, gateway: 83}
- {at_s: 90, type: gateway_machine_loss, gateway: 86}
- {at_s: 90, type: gateway_machine_loss, gateway: 89}
- {at_s: 90, type: gateway_machine_loss, gateway: 92}
- {at_s: 90, type: gateway_machine_loss, gateway: 95}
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
  reconnect_max_ms: 3000
  gateway_memory_per_session_max_kib: 32
  phases:
  - {phase: baseline, refusal_fraction_max: 0.001}
  - {phase: storm, migration_count_min: 4690, stall_max_ms: 2000, refusal_fraction_max: 0.001}
  - {phase: zone_loss, stall_max_ms: 2000}
