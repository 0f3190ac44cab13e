# Run with: promtool test rules alerts_test.yaml
# Each alert is checked once while it must be quiet, and once while it must fire.
rule_files: [alerts.yaml]
tests:
  - name: control nodes fail one after the other
    interval: 1m
    input_series:
      - {series: 'ovgate_control_quorum{instance="a"}', values: '1x4 0x20'}
      - {series: 'ovgate_control_quorum{instance="b"}', values: '1x14 stale'}
      - {series: 'up{job="ovgate-control",instance="b"}', values: '1x14 0x10'}
    alert_rule_test:
      - {alertname: OvgateControlNodeDown, eval_time: 9m}
      - alertname: OvgateControlNodeDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Control node a is down or has no quorum."}
      - {alertname: OvgateNoQuorum, eval_time: 14m}
      - alertname: OvgateNoQuorum
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No control node has quorum, so new sessions are refused."}

  - name: a control node does not answer scrapes
    interval: 1m
    input_series:
      - {series: 'up{job="ovgate-control",instance="a"}', values: '1x4 0x20'}
      - {series: 'up{job="ovgate-host",instance="h"}', values: '0x25'}
    alert_rule_test:
      - {alertname: OvgateControlNodeDown, eval_time: 9m}
      - alertname: OvgateControlNodeDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, job: ovgate-control, instance: a}
            exp_annotations: {summary: "Control node a is down or has no quorum."}

  - name: gateways become unavailable, and then one dies
    interval: 1m
    input_series:
      - {series: 'ovgate_control_gateways{state="ready"}', values: '2x4 0x10'}
      - {series: 'ovgate_control_gateways{state="unavailable"}', values: '0x4 2x10'}
      - {series: 'ovgate_control_lost_gateways', values: '0x9 1x5'}
    alert_rule_test:
      - {alertname: OvgateNoReadyGateway, eval_time: 5m}
      - alertname: OvgateNoReadyGateway
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No gateway is ready, so new sessions are refused."}
      - {alertname: OvgateGatewayUnavailable, eval_time: 6m}
      - alertname: OvgateGatewayUnavailable
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Gateway processes that run but accept no session: 2."}
      - {alertname: OvgateGatewayLost, eval_time: 9m}
      - alertname: OvgateGatewayLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Gateway processes that were declared dead, with their sessions reset: 1."}

  - name: a gateway is degraded for one sample
    interval: 1m
    input_series:
      - {series: 'ovgate_gateway_degraded{instance="a"}', values: '0x4 1 0x14'}
      - {series: 'ovgate_gateway_degraded{instance="b"}', values: '0x20'}
    alert_rule_test:
      - {alertname: OvgateGatewayDegraded, eval_time: 4m}
      - alertname: OvgateGatewayDegraded
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Gateway a has moved its sessions away, because its network is far worse than that of the others."}
      - {alertname: OvgateGatewayDegraded, eval_time: 11m}

  - name: one broker is cut off, and then a host is lost
    interval: 1m
    input_series:
      - {series: 'ovgate_control_vms{coverage="none",instance="a"}', values: '40000x20'}
      - {series: 'ovgate_control_vms{coverage="none",instance="b"}', values: '0x9 33x10'}
    alert_rule_test:
      - {alertname: OvgateVMsUncovered, eval_time: 9m}
      - alertname: OvgateVMsUncovered
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "VMs on hosts that no ready gateway hears: 33."}

  - name: mistyped names are no refusals of the cluster
    interval: 1m
    input_series:
      - {series: 'ovgate_broker_requests_total{result="issued"}', values: '0+60x30'}
      - {series: 'ovgate_broker_requests_total{result="not_found"}', values: '0+30x30'}
      - {series: 'ovgate_broker_requests_total{result="ingress_unavailable"}', values: '0x14 30+30x15'}
    alert_rule_test:
      - {alertname: OvgateTicketsRefused, eval_time: 14m}
      - alertname: OvgateTicketsRefused
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Brokers refuse 25% of the requests for lack of coverage or capacity."}

  - name: the feed stops
    interval: 1m
    input_series:
      - {series: 'ovgate_gateway_feed_lag_seconds{instance="g"}', values: '1x4 15x5'}
    alert_rule_test:
      - {alertname: OvgateFeedLag, eval_time: 5m}
      - alertname: OvgateFeedLag
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: g}
            exp_annotations: {summary: "The directory feed of g is 15s behind."}

  - name: a patch wave pauses a few sessions, and then hosts go silent
    interval: 1m
    input_series:
      - {series: 'ovgate_gateway_sessions{instance="g"}', values: '1000x20'}
      - {series: 'ovgate_gateway_stalled_sessions{instance="g"}', values: '10x9 200x10'}
    alert_rule_test:
      - {alertname: OvgateSessionsStalled, eval_time: 9m}
      - alertname: OvgateSessionsStalled
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, instance: g}
            exp_annotations: {summary: "20% of the sessions of g wait for a paused VM or a silent host."}

  - name: resumes start to wait for a timer
    interval: 1m
    input_series:
      - {series: 'ovgate_gateway_stall_seconds_bucket{le="0.5"}', values: '0+100x40'}
      - {series: 'ovgate_gateway_stall_seconds_bucket{le="2"}', values: '0+100x19 2010+110x20'}
      - {series: 'ovgate_gateway_stall_seconds_bucket{le="+Inf"}', values: '0+100x19 2010+110x20'}
    alert_rule_test:
      - {alertname: OvgateSlowResumes, eval_time: 19m}
      - alertname: OvgateSlowResumes
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The stall after a migration is above 500 ms at the 99th percentile."}

  - name: sessions close in order, and then one times out
    interval: 1m
    input_series:
      - {series: 'ovgate_gateway_closed_sessions_total{instance="g",reason="closed"}', values: '0+9x10'}
      - {series: 'ovgate_gateway_closed_sessions_total{instance="g",reason="host_timeout"}', values: '0x4 1x5'}
    alert_rule_test:
      - {alertname: OvgateSessionsTimedOut, eval_time: 4m}
      - alertname: OvgateSessionsTimedOut
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: g, reason: host_timeout}
            exp_annotations: {summary: "g reset sessions because a host or guest stayed silent."}

  - name: the gateways fill up
    interval: 1m
    input_series:
      - {series: 'ovgate_gateway_sessions', values: '700x14 900x15'}
      - {series: 'ovgate_gateway_session_capacity', values: '1000x30'}
    alert_rule_test:
      - {alertname: OvgateSessionCapacityLow, eval_time: 24m}
      - alertname: OvgateSessionCapacityLow
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Sessions use 90% of the gateways' capacity."}

  - name: one send error is harmless, and a wrong MTU is not
    interval: 1m
    input_series:
      - {series: 'ovgate_gateway_send_errors_total{instance="g"}', values: '0 1x30'}
      - {series: 'ovgate_host_send_errors_total{instance="h"}', values: '0x14 5+5x15'}
    alert_rule_test:
      - {alertname: OvgateTunnelSendErrors, eval_time: 14m}
      - alertname: OvgateTunnelSendErrors
        eval_time: 26m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h}
            exp_annotations: {summary: "The kernel of h refuses tunnel packets."}

  - name: disks fill up
    interval: 1m
    input_series:
      - {series: 'ovgate_host_state_write_errors_total{instance="h"}', values: '0x4 1x5'}
      - {series: 'ovgate_gateway_lost_audit_records_total{instance="g"}', values: '0x4 7x5'}
    alert_rule_test:
      - {alertname: OvgateHostStateNotSaved, eval_time: 4m}
      - alertname: OvgateHostStateNotSaved
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h}
            exp_annotations: {summary: "The host agent on h cannot write its state file."}
      - {alertname: OvgateAuditRecordsLost, eval_time: 4m}
      - alertname: OvgateAuditRecordsLost
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: g}
            exp_annotations: {summary: "g dropped audit records because its stderr was blocked."}

  - name: a certificate has 14 days and 5 minutes left
    interval: 1m
    input_series:
      - {series: 'ovgate_certificate_expiry_timestamp_seconds{instance="g"}', values: '1209900x10'}
    alert_rule_test:
      - {alertname: OvgateCertificateExpiring, eval_time: 4m}
      - alertname: OvgateCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: g}
            exp_annotations: {summary: "The certificate of g expires within 14 days."}

  - name: a host disowns a VM
    interval: 1m
    input_series:
      - {series: 'ovgate_control_misplaced_vms{instance="a"}', values: '0x4 1x5'}
      - {series: 'ovgate_control_misplaced_vms{instance="b"}', values: '0x10'}
    alert_rule_test:
      - {alertname: OvgateVMsMisplaced, eval_time: 4m}
      - alertname: OvgateVMsMisplaced
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "VMs that do not run on their recorded host: 1."}
