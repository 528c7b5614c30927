# The rules assume one cluster, whose nodes are scraped as the job "ringlog".
groups:
  - name: ringlog
    rules:
      - alert: RinglogNodeDown
        expr: up{job="ringlog"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its partitions cannot lose another replica."

      - alert: RinglogPushErrors
        expr: |
          sum(rate(ringlog_http_request_duration_seconds_count{route=~"(POST|PUT) .*(/push|/logs|/Export|/ndjson|/_bulk|/_doc|/events|/collector.*|/.[$].)", code=~"5.."}[5m]))
            / sum(rate(ringlog_http_request_duration_seconds_count{route=~"(POST|PUT) .*(/push|/logs|/Export|/ndjson|/_bulk|/_doc|/events|/collector.*|/.[$].)"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of pushes fail. Agents drop lines when their retries run out."

      - alert: RinglogQueryErrors
        expr: |
          sum(rate(ringlog_http_request_duration_seconds_count{route=~".*/query(_range)?", code=~"5.."}[5m]))
            / sum(rate(ringlog_http_request_duration_seconds_count{route=~".*/query(_range)?"}[5m])) > 0.05
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of queries fail or time out."

      - alert: RinglogSlowPushes
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(ringlog_http_request_duration_seconds_bucket{route=~"(POST|PUT) .*(/push|/logs|/Export|/ndjson|/_bulk|/_doc|/events|/collector.*|/.[$].)"}[5m]))) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of push latency is {{ $value | humanizeDuration }}. Check CPU and disk latency."

      - alert: RinglogIngesterRefusesRecords
        expr: rate(ringlog_ingester_refused_records_total[5m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks the memory or disk space for more unflushed data."

      - alert: RinglogBacklogNotFlushed
        expr: min_over_time(ringlog_ingester_backlog_bytes[15m]) > 2 * 1024 ^ 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has held over {{ $value | humanize1024 }}B of unflushed data for 15 minutes."

      - alert: RinglogReplicaNotCaughtUp
        expr: ringlog_ingester_replicas_catching_up > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} count toward no quorum. Check their peers."

      - alert: RinglogBucketErrors
        expr: |
          sum by (instance) (rate(ringlog_bucket_requests_total{result!="ok"}[5m]))
            / sum by (instance) (rate(ringlog_bucket_requests_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the bucket requests of {{ $labels.instance }} fail."

      - alert: RinglogCompactionFails
        expr: increase(ringlog_compactor_maintenance_errors_total[30m]) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Compaction, retention or deletion keeps failing on {{ $labels.instance }}. Its log names the cause."

      - alert: RinglogNoRingController
        expr: sum(ringlog_ring_controller) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No node holds the controller lease, so failed nodes are not replaced."

      - alert: RinglogRingChangeStalled
        expr: max(ringlog_ring_placements) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "An old placement has not drained for an hour. One of its partitions may lack a quorum."

      - alert: RinglogPossibleLoss
        expr: ringlog_possible_losses_total > 0 unless ringlog_possible_losses_total == ringlog_possible_losses_total offset 1h
        labels: {severity: critical}
        annotations:
          summary: "Unflushed lines may have been lost. The log of {{ $labels.instance }} names the partition."

      - alert: RinglogClockWrong
        expr: ringlog_clock_offset_seconds != 0 or ringlog_bucket_clock_offset_seconds != 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} or of its object store is off by {{ $value | humanizeDuration }}."

      - alert: RinglogOverloaded
        expr: min_over_time(ringlog_distributor_waiting_pushes[1m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} admits only {{ $value | humanize }} times the tenants' baselines. Add nodes."

      - alert: RinglogTenantRateLimited
        expr: sum by (tenant) (rate(ringlog_tenant_bytes_total{outcome="refused"}[5m])) > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Pushes of tenant {{ $labels.tenant }} are refused at {{ $value | humanize1024 }}B/s."

      - alert: RinglogRulesFailing
        expr: sum by (operation) (rate(ringlog_ruler_operations_total{outcome!="ok"}[5m])) / sum by (operation) (rate(ringlog_ruler_operations_total[5m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the rules' {{ $labels.operation }} operations fail or are missed, so tenants may miss alerts."

      - alert: RinglogErasureBlocked
        expr: max(ringlog_erasure_due_requests) > 0 and sum(increase(ringlog_erasure_failures_total[1h])) > 0
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "Deleted lines are hidden, but still stored. A node logs the cause with 'their removal is incomplete'."
