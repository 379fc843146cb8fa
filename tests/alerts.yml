# Run with `promtool test rules`.
rule_files: [../deploy/alerts.yml]
evaluation_interval: 5s
tests:
  - name: an outage of all nodes is critical
    interval: 5s
    input_series:
      - series: tidegate_leader{job="tidegate", instance="r0"}
        values: 1x12 stale
    alert_rule_test:
      - eval_time: 60s
        alertname: TidegateNoLeader
      - eval_time: 90s
        alertname: TidegateNoLeader
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The cluster has no leader, so it accepts no writes.
