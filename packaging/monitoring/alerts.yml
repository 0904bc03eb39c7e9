# Prometheus alert rules; docs/diagnosis.md explains them. They expect one job for each cluster.
# The two rules that select job="tidemark" need the name of yours.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNoPrimary
        expr: count by (job) (up{job="tidemark"}) unless on (job) (tidemark_primary == 1)
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "The cluster has no primary, so commits have stopped."
      - alert: TidemarkVoterMissing
        expr: max by (job) (tidemark_voters) > sum by (job) (tidemark_voter * tidemark_verified)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "A voter is down or does not count toward quorums. Another failure may stop the cluster."
      - alert: TidemarkServerDown
        expr: up{job="tidemark"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TidemarkServerNotServing
        expr: tidemark_serving == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} takes no clients."
      - alert: TidemarkMemberLag
        expr: tidemark_member_lag_seconds > 30
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "Member {{ $labels.member }} lacks commits that are older than 30 s."
      - alert: TidemarkStandbyLag
        expr: tidemark_applied_index < on (job) group_left max by (job) (tidemark_applied_index offset 2m)
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is over 2 minutes behind the log."
      - alert: TidemarkBackupTooOld
        expr: min by (job) (tidemark_backup_age_seconds) > 24 * 3600
        for: 15m
        labels:
          severity: critical
        annotations:
          summary: "No backup has held every commit for 24 hours. After 25 hours, the default history.retention, it cannot be continued."
      - alert: TidemarkDiskSpaceLow
        expr: tidemark_disk_free_bytes < 0.15 * tidemark_disk_size_bytes
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk free."
      - alert: TidemarkDiskFillingUp
        expr: predict_linear(tidemark_disk_free_bytes[1h], 4 * 3600) < 0
        for: 30m
        labels:
          severity: critical
        annotations:
          summary: "At the rate of the last hour, the disk of {{ $labels.instance }} is full within 4 hours."
      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: TidemarkDamagedRecords
        expr: increase(tidemark_damaged_records_total[1h]) > 0
        labels:
          severity: critical
        annotations:
          summary: "The disk of {{ $labels.instance }} returned damaged records."
      - alert: TidemarkCacheFault
        expr: increase(tidemark_cache_faults_total[1h]) > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} proved a cached version wrong."
      - alert: TidemarkCommitsShed
        expr: rate(tidemark_commit_shed_total[5m]) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The primary is overloaded, and refuses commits."
      - alert: TidemarkSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tidemark_commit_duration_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Over 1% of commits take more than 500 ms."
      - alert: TidemarkSlowLogSync
        expr: histogram_quantile(0.99, rate(tidemark_log_sync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Over 1% of the log writes of {{ $labels.instance }} take more than 50 ms."
      - alert: TidemarkClientLag
        expr: tidemark_client_lag_max_seconds > 60
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "A client of {{ $labels.instance }} is stopped or slow. Run tidemark status."
