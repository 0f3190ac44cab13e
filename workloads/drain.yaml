schema_version: 1
name: drain
description: One gateway collects 18,750 active sessions while the other three are drained. It then transfers them, at a client round trip of 40 ms.
seed: 606
resources: {machine_count: 1, cores_per_machine: 16, memory_gib_per_machine: 32, file_descriptors_per_process: 20000, wall_time_limit_s: 180}
timeline:
  ramp_up_s: 2
  phases:
  - {name: fill, duration_s: 32}
  - {name: steady, duration_s: 8}
  - {name: drain, duration_s: 20}
  verification_s: 15
fleet: {gateway_count: 4, host_count: 75, max_vms_per_host: 60, vm_count: 2500, overlay_count: 375}
skew:
  overlay_size_zipf_exponent: 1.0
  vm_session_weight: {type: lognormal, p50: 1, p99: 10, max: 50}
  vm_without_sessions_fraction: 0.2
  shared_prefix_fraction: 0.8
sessions:
  concurrent_count: 250
  # A first attempt can get only the three gateways whose drains begin with the ramp-up.
  reconnect: {immediate_fraction: 0.8, initial_backoff_ms: 100, max_backoff_ms: 3000}
  kinds:
  - name: shell
    session_count: 100
    ingress_type: ssh
    stall_class: interactive
    sender: client
    interval_ms: {type: uniform, min: 500, max: 1500}
    message_bytes: 64
    response_bytes: {type: lognormal, p50: 64, p99: 900, max: 8000}
  - name: typing
    session_count: 142
    ingress_type: ssh
    stall_class: interactive
    sender: client
    interval_ms: 50
    message_bytes: 40
    response_bytes: 40
  - {name: upload, session_count: 4, ingress_type: ssh, stall_class: bulk, sender: client, interval_ms: 10, message_bytes: 16384}
  - {name: download, session_count: 4, ingress_type: port_forward, stall_class: bulk, sender: guest, interval_ms: 10, message_bytes: 16384}
client_network: {round_trip_ms: 40}
faults:
- {at_s: 0, type: gateway_transfer_drain, gateway: 1, duration_s: 31}
- {at_s: 0, type: gateway_transfer_drain, gateway: 2, duration_s: 31}
- {at_s: 0, type: gateway_transfer_drain, gateway: 3, duration_s: 31}
- {at_s: 3, type: connection_burst, kind: shell, session_count: 18500, duration_s: 25}
- {at_s: 40, type: gateway_transfer_drain, gateway: 0}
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
  drain_max_ms: 10000
  transfer_gap_p99_ms: 250
  transfer_gap_max_ms: 2000
  phases:
  - {phase: fill, refusal_fraction_max: 0.001}
