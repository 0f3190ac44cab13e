# Example Prometheus configuration. Each target is a daemon's metrics-listen.
# The alert rules and the dashboard rely on these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 2s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: ovgate-control
    # With the evaluation interval, this raises the alert for a misplaced VM within 10 s.
    scrape_interval: 3s
    static_configs:
      - targets: [192.0.2.11:7440, 192.0.2.12:7440, 192.0.2.13:7440]
  - job_name: ovgate-gateway
    static_configs:
      # An upgrade starts the new process at an offset of 100 or 200. No rule alerts on an unused port.
      - targets: [192.0.2.21:7441, 192.0.2.21:7541, 192.0.2.21:7641]
      - targets: [192.0.2.22:7441, 192.0.2.22:7541, 192.0.2.22:7641]
  - job_name: ovgate-host
    static_configs:
      - targets: [192.0.2.31:7442, 192.0.2.32:7442]
