# Alert rules for one ovgate cluster. docs/operations.md says what to do about each.
groups:
  - name: ovgate
    rules:
      - alert: OvgateNoQuorum
        expr: (max(ovgate_control_quorum) or vector(0)) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No control node has quorum, so new sessions are refused.

      - alert: OvgateControlNodeDown
        expr: up{job="ovgate-control"} == 0 or ovgate_control_quorum == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Control node {{ $labels.instance }} is down or has no quorum.

      - alert: OvgateNoReadyGateway
        expr: max(ovgate_control_gateways{state="ready"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gateway is ready, so new sessions are refused.

      - alert: OvgateGatewayUnavailable
        expr: max(ovgate_control_gateways{state="unavailable"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Gateway processes that run but accept no session: {{ $value }}."

      - alert: OvgateGatewayDegraded
        # A gateway stays degraded for at least 30 s.
        expr: max_over_time(ovgate_gateway_degraded[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} has moved its sessions away, because its network is far worse than that of the others."

      - alert: OvgateGatewayLost
        expr: max(ovgate_control_lost_gateways) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateway processes that were declared dead, with their sessions reset: {{ $value }}."

      - alert: OvgateVMsUncovered
        # The minimum ignores a control node that is itself cut off from the gateways.
        expr: min(ovgate_control_vms{coverage="none"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "VMs on hosts that no ready gateway hears: {{ $value }}."

      - alert: OvgateVMsMisplaced
        # A control node has already waited for a host's second answer.
        expr: max(ovgate_control_misplaced_vms) > 0
        labels: {severity: critical}
        annotations:
          summary: "VMs that do not run on their recorded host: {{ $value }}."

      - alert: OvgateTicketsRefused
        expr: >-
          sum(rate(ovgate_broker_requests_total{result=~"ingress_unavailable|resource_exhausted"}[5m]))
          / sum(rate(ovgate_broker_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Brokers refuse {{ $value | humanizePercentage }} of the requests for lack of coverage or capacity.

      - alert: OvgateFeedLag
        # A gateway stops accepting sessions at 20 s.
        expr: ovgate_gateway_feed_lag_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The directory feed of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind.

      - alert: OvgateSessionsStalled
        # A ratio, because some VM is paused at any time during a patch wave.
        expr: ovgate_gateway_stalled_sessions / ovgate_gateway_sessions > 0.05
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the sessions of {{ $labels.instance }} wait for a paused VM or a silent host."

      - alert: OvgateSlowResumes
        expr: histogram_quantile(0.99, sum by (le) (rate(ovgate_gateway_stall_seconds_bucket[10m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The stall after a migration is above 500 ms at the 99th percentile.

      - alert: OvgateSessionsTimedOut
        expr: increase(ovgate_gateway_closed_sessions_total{reason="host_timeout"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reset sessions because a host or guest stayed silent."

      - alert: OvgateSessionCapacityLow
        expr: sum(ovgate_gateway_sessions) / sum(ovgate_gateway_session_capacity) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Sessions use {{ $value | humanizePercentage }} of the gateways' capacity.

      - alert: OvgateTunnelSendErrors
        expr: rate(ovgate_gateway_send_errors_total[5m]) > 0 or rate(ovgate_host_send_errors_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The kernel of {{ $labels.instance }} refuses tunnel packets.

      - alert: OvgateHostStateNotSaved
        expr: increase(ovgate_host_state_write_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The host agent on {{ $labels.instance }} cannot write its state file.

      - alert: OvgateAuditRecordsLost
        expr: increase(ovgate_gateway_lost_audit_records_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} dropped audit records because its stderr was blocked."

      - alert: OvgateCertificateExpiring
        expr: ovgate_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 14 days.
