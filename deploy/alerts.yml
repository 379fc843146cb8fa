# Prometheus alert rules. They expect every node in a scrape job named "tidegate", and one cluster
# in that job. docs/guides/monitoring.md says what to do about each alert.
groups:
  - name: tidegate
    rules:
      - alert: TidegateNodeDown
        expr: up{job="tidegate"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TidegateNoLeader
        # While no node answers, the series is absent.
        expr: (max(tidegate_leader) or vector(0)) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The cluster has no leader, so it accepts no writes.

      - alert: TidegateQuorumAtRisk
        # Index nodes, removed nodes and nodes that catch up do not know the current voters.
        expr: >
          (sum(tidegate_voter * (1 - tidegate_space_alarm)) <= floor(max(tidegate_members and tidegate_voter == 1) / 2) + 1)
          < max(tidegate_members and tidegate_voter == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} replicas can commit rows. One more failure stops writes."

      - alert: TidegateShardUnavailable
        expr: max(tidegate_unavailable_shards and tidegate_has_leader == 1) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Searches fail, because {{ $value }} shards have no ready copy."

      - alert: TidegateChecksumMismatch
        expr: tidegate_checksum_mismatch == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found rows that differ between nodes."

      - alert: TidegateNodeRebuilt
        expr: tidegate_checksum_rebuild_age_seconds < 3600
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} had wrong rows and replaced them. Save its diverged-* directory."

      - alert: TidegateNodeNotReady
        expr: (tidegate_ready == 0 unless (tidegate_unavailable_shards > 0 and tidegate_has_leader == 1)) or tidegate_voter == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up."

      - alert: TidegateSpaceAlarm
        expr: tidegate_space_alarm == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is low on memory or disk space."

      - alert: TidegateDiskStalled
        expr: tidegate_disk_stalled == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} does not complete a flush, so the node commits nothing."

      - alert: TidegateSlowLink
        expr: tidegate_peer_round_trip_seconds > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Round trips from {{ $labels.instance }} to {{ $labels.peer }} take {{ $value | humanizeDuration }}."

      - alert: TidegateWatermarkLag
        expr: tidegate_watermark_lag_seconds > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the log."

      - alert: TidegateSearchLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(tidegate_request_duration_seconds_bucket{operation="Search"}[5m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Search p99 is {{ $value | humanizeDuration }}."

      - alert: TidegateRequestFailures
        # The other operations are between nodes, or a client's background requests.
        expr: >
          sum(rate(tidegate_request_errors_total{operation=~"Search|BatchSearch|Get|Count|Scan|GetCollection|ListCollections|Write|CreateCollection|UpdateCollection|DeleteCollection|SetAlias|DeleteAlias|CommitRestore|RebuildIndex|CreateKey|DeleteKey|ListKeys",code=~"NOT_READY|OVERLOADED|UNAVAILABLE|OUTCOME_UNKNOWN"}[5m]))
          / sum(rate(tidegate_request_duration_seconds_count{operation=~"Search|BatchSearch|Get|Count|Scan|GetCollection|ListCollections|Write|CreateCollection|UpdateCollection|DeleteCollection|SetAlias|DeleteAlias|CommitRestore|RebuildIndex|CreateKey|DeleteKey|ListKeys"}[5m])) > 0.001
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail on the server's side."

      - alert: TidegateLowRecall
        expr: tidegate_index_sampled_recall < 0.93
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Sampled recall of {{ $labels.collection }} on {{ $labels.instance }} is {{ $value }}."

      - alert: TidegateLogOutputBlocked
        expr: rate(tidegate_dropped_log_lines_total[30m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops log lines, because nothing reads its standard error."
