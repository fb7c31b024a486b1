# Example rules for one cluster, scraped as job "shardgate". Adjust the thresholds to your hardware and load.
# docs/operations/monitoring.md explains each alert.
groups:
  - name: shardgate-availability
    rules:
      - alert: ShardgateNoElectedCoordinator
        expr: (max(shardgate_coordinator_elected) or vector(0)) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'No coordinator is elected, so no group can fail over.'

      - alert: ShardgateGroupUnavailable
        expr: max(shardgate_coordinator_unavailable_groups) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} groups cannot commit a write.'

      - alert: ShardgateGroupUnhealthy
        expr: max(shardgate_coordinator_unhealthy_groups) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} groups lack three running, verified members with low lag.'

      - alert: ShardgateProcessDown
        expr: up{job="shardgate"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer.'

      - alert: ShardgateFrequentFailovers
        expr: sum(increase(shardgate_coordinator_failovers_total[30m])) > 3
        labels: {severity: warning}
        annotations:
          summary: '{{ $value | printf "%.0f" }} primaries were replaced in 30 minutes.'

      - alert: ShardgateClientErrors
        expr: |
          sum(rate(shardgate_router_errors_total{error=~"timeout|tryagain|clusterdown|dropped"}[2m]))
          / sum(rate(shardgate_router_request_duration_seconds_count[2m])) > 0.001
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value | humanizePercentage }} of requests fail because of a fault or an overload.'

  - name: shardgate-performance
    rules:
      - alert: ShardgateReadLatency
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(shardgate_router_request_duration_seconds_bucket{kind="read"}[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The read p99 is {{ $value | humanizeDuration }}.'

      - alert: ShardgateWriteLatency
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(shardgate_router_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The write p99 is {{ $value | humanizeDuration }}.'

      - alert: ShardgateReadsOnPrimaries
        expr: |
          sum(rate(shardgate_router_reads_total{replica="primary"}[5m]))
          / (sum(rate(shardgate_router_reads_total[5m])) > 100) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Primaries answer {{ $value | humanizePercentage }} of reads.'

      - alert: ShardgateFollowerLag
        expr: shardgate_follower_lag_seconds > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'A follower of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind.'

      - alert: ShardgateMemberLag
        expr: shardgate_coordinator_max_lag_seconds > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'A member, which `shardgate status` names, is {{ $value | humanizeDuration }} behind.'

      - alert: ShardgateApplyLag
        expr: shardgate_unapplied_entries > 20000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has {{ $value }} unapplied entries.'

      - alert: ShardgateRefusals
        expr: |
          sum by (reason) (rate(shardgate_router_refusals_total{reason=~"overloaded|expired|disk_busy|throttled|stale_route"}[5m]))
          / scalar(sum(rate(shardgate_router_request_duration_seconds_count[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Storage nodes refuse {{ $value | humanizePercentage }} of requests as {{ $labels.reason }}.'

  - name: shardgate-moves
    rules:
      - alert: ShardgateLongFreeze
        expr: increase(shardgate_freeze_budget_misses_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: 'A move out of {{ $labels.instance }} paused writes for longer than its budget.'

      - alert: ShardgateMovesAborted
        expr: sum(increase(shardgate_coordinator_moves_total{outcome="aborted"}[30m])) > 2
        labels: {severity: warning}
        annotations:
          summary: '{{ $value | printf "%.0f" }} moves aborted in 30 minutes.'

  - name: shardgate-storage
    rules:
      - alert: ShardgateClockSkew
        expr: abs(shardgate_wall_clock_seconds - timestamp(shardgate_wall_clock_seconds)) > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The clock of {{ $labels.instance }} is wrong by {{ $value | humanizeDuration }}.'

      - alert: ShardgateClockStep
        expr: abs(shardgate_clock_step_seconds) > 5
        labels: {severity: warning}
        annotations:
          summary: 'The clock of {{ $labels.instance }} has jumped by {{ $value | humanizeDuration }}.'

      - alert: ShardgateClockUnconfirmed
        expr: shardgate_clock_confirmed == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'The clock of {{ $labels.instance }} has not run for ten minutes without a step.'

      - alert: ShardgateRefusedRequestIds
        expr: rate(shardgate_refused_request_ids_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} keeps refusing {{ $labels.reason }} request IDs.'

      - alert: ShardgatePermanentRequestIds
        expr: 86400 * rate(shardgate_request_record_bytes_total{retention="permanent"}[1h]) > 1e9
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: 'The group of {{ $labels.instance }} stores {{ $value | humanize }}B of permanent request IDs a day.'

      - alert: ShardgateDiskSpace
        expr: shardgate_disk_free_bytes / shardgate_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free.'

      - alert: ShardgateDiskFull
        expr: max_over_time(shardgate_disk_space_low[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} is out of disk space for growing writes.'

      - alert: ShardgateFileDescriptors
        expr: shardgate_descriptor_usage_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its file descriptors.'

  - name: shardgate-integrity
    rules:
      - alert: ShardgateShardDamaged
        expr: shardgate_damaged_shards > 0 unless delta(shardgate_rebuild_remaining_bytes[10m]) < -1e9
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} has not repaired {{ $value }} damaged shards, and its log is growing.'

      - alert: ShardgateShardRepaired
        expr: increase(shardgate_shard_repairs_total[6h]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has repaired a damaged shard. Its disk may be failing.'

      - alert: ShardgateReplicasDiffer
        expr: shardgate_mismatched_shards > 0 or shardgate_divergent_quarantines > 0
        labels: {severity: critical}
        annotations:
          summary: 'A shard of {{ $labels.instance }} differed from its replicas, although its checksums are valid.'

      - alert: ShardgateQuarantine
        expr: shardgate_quarantines > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} keeps {{ $value }} directories of damaged files.'

      - alert: ShardgateScrubOverdue
        expr: shardgate_scrub_age_seconds > 2 * shardgate_scrub_interval_seconds
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'A shard of {{ $labels.instance }} has had no successful scrub for {{ $value | humanizeDuration }}.'

      - alert: ShardgateBackupLate
        expr: shardgate_coordinator_backup_late == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'The backup adds no restore points.'

      - alert: ShardgateTransactionUnresolved
        expr: shardgate_unresolved_transactions > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has {{ $value }} unresolved transactions, which `shardgate status` lists.'

      - alert: ShardgateCertificateExpiring
        # An expired certificate makes the scrapes fail, so the alert continues while they do.
        expr: |
          shardgate_certificate_remaining_seconds < 14 * 86400
          or (max without (alertname, alertstate, severity) (ALERTS{alertname="ShardgateCertificateExpiring"})
            and on (job, instance) up == 0)
        labels: {severity: warning}
        annotations:
          summary: 'A TLS certificate of {{ $labels.instance }} expires within 14 days, or has expired.'
