# Input of "promtool test rules": a healthy cluster raises no alert, and a failing one raises each.
rule_files:
  - ../../../../packaging/monitoring/alerts.yml
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'up{job="tidemark",instance="b"}'
        values: '1+0x59'
      - series: 'tidemark_primary{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'tidemark_voters{job="tidemark",instance="a"}'
        values: '2+0x59'
      - series: 'tidemark_voter{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'tidemark_verified{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'tidemark_voter{job="tidemark",instance="b"}'
        values: '1+0x59'
      - series: 'tidemark_verified{job="tidemark",instance="b"}'
        values: '1+0x59'
      - series: 'tidemark_serving{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'tidemark_member_lag_seconds{job="tidemark",instance="a",member="3"}'
        values: '1+0x59'
      - series: 'tidemark_applied_index{job="tidemark",instance="a"}'
        values: '0+100x59'
      - series: 'tidemark_applied_index{job="tidemark",instance="b"}'
        values: '0+99x59'
      - series: 'tidemark_backup_age_seconds{job="tidemark",instance="a"}'
        values: '100000+0x59'
      - series: 'tidemark_backup_age_seconds{job="tidemark",instance="b"}'
        values: '60+0x59'
      - series: 'tidemark_disk_size_bytes{job="tidemark",instance="a"}'
        values: '10000+0x59'
      - series: 'tidemark_disk_free_bytes{job="tidemark",instance="a"}'
        values: '9000-1x59'
      - series: 'tidemark_certificate_expiry_timestamp_seconds{job="tidemark",instance="a"}'
        values: '2678400+0x59'
      - series: 'tidemark_damaged_records_total{job="tidemark",instance="a"}'
        values: '3+0x59'
      - series: 'tidemark_cache_faults_total{job="tidemark",instance="a"}'
        values: '3+0x59'
      - series: 'tidemark_commit_shed_total{job="tidemark",instance="a"}'
        values: '3+0x59'
      - series: 'tidemark_client_lag_max_seconds{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'tidemark_commit_duration_seconds_bucket{job="tidemark",instance="a",le="0.02"}'
        values: '0+100x59'
      - series: 'tidemark_commit_duration_seconds_bucket{job="tidemark",instance="a",le="1.0"}'
        values: '0+100x59'
      - series: 'tidemark_commit_duration_seconds_bucket{job="tidemark",instance="a",le="+Inf"}'
        values: '0+100x59'
      - series: 'tidemark_log_sync_duration_seconds_bucket{job="tidemark",instance="a",le="0.02"}'
        values: '0+100x59'
      - series: 'tidemark_log_sync_duration_seconds_bucket{job="tidemark",instance="a",le="1.0"}'
        values: '0+100x59'
      - series: 'tidemark_log_sync_duration_seconds_bucket{job="tidemark",instance="a",le="+Inf"}'
        values: '0+100x59'
    promql_expr_test:
      - expr: ALERTS
        eval_time: 50m
        exp_samples: []
  - interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'up{job="tidemark",instance="b"}'
        values: '0+0x59'
      - series: 'tidemark_primary{job="tidemark",instance="a"}'
        values: '0+0x59'
      - series: 'tidemark_voters{job="tidemark",instance="a"}'
        values: '2+0x59'
      - series: 'tidemark_voter{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'tidemark_verified{job="tidemark",instance="a"}'
        values: '1+0x59'
      - series: 'tidemark_voter{job="tidemark",instance="b"}'
        values: '1+0x59'
      - series: 'tidemark_verified{job="tidemark",instance="b"}'
        values: '0+0x59'
      - series: 'tidemark_serving{job="tidemark",instance="a"}'
        values: '0+0x59'
      - series: 'tidemark_member_lag_seconds{job="tidemark",instance="a",member="3"}'
        values: '31+0x59'
      - series: 'tidemark_applied_index{job="tidemark",instance="a"}'
        values: '0+100x59'
      - series: 'tidemark_applied_index{job="tidemark",instance="b"}'
        values: '0+50x59'
      - series: 'tidemark_backup_age_seconds{job="tidemark",instance="a"}'
        values: '100000+0x59'
      - series: 'tidemark_backup_age_seconds{job="tidemark",instance="b"}'
        values: '100000+0x59'
      - series: 'tidemark_disk_size_bytes{job="tidemark",instance="a"}'
        values: '10000+0x59'
      - series: 'tidemark_disk_free_bytes{job="tidemark",instance="a"}'
        values: '2000-20x59'
      - series: 'tidemark_certificate_expiry_timestamp_seconds{job="tidemark",instance="a"}'
        values: '2505600+0x59'
      - series: 'tidemark_damaged_records_total{job="tidemark",instance="a"}'
        values: '0+1x59'
      - series: 'tidemark_cache_faults_total{job="tidemark",instance="a"}'
        values: '0+1x59'
      - series: 'tidemark_commit_shed_total{job="tidemark",instance="a"}'
        values: '0+1x59'
      - series: 'tidemark_client_lag_max_seconds{job="tidemark",instance="a"}'
        values: '61+0x59'
      - series: 'tidemark_commit_duration_seconds_bucket{job="tidemark",instance="a",le="0.02"}'
        values: '0+90x59'
      - series: 'tidemark_commit_duration_seconds_bucket{job="tidemark",instance="a",le="1.0"}'
        values: '0+100x59'
      - series: 'tidemark_commit_duration_seconds_bucket{job="tidemark",instance="a",le="+Inf"}'
        values: '0+100x59'
      - series: 'tidemark_log_sync_duration_seconds_bucket{job="tidemark",instance="a",le="0.02"}'
        values: '0+90x59'
      - series: 'tidemark_log_sync_duration_seconds_bucket{job="tidemark",instance="a",le="1.0"}'
        values: '0+100x59'
      - series: 'tidemark_log_sync_duration_seconds_bucket{job="tidemark",instance="a",le="+Inf"}'
        values: '0+100x59'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="TidemarkNoPrimary"}', value: 1}
          - {labels: '{alertname="TidemarkVoterMissing"}', value: 1}
          - {labels: '{alertname="TidemarkServerDown"}', value: 1}
          - {labels: '{alertname="TidemarkServerNotServing"}', value: 1}
          - {labels: '{alertname="TidemarkMemberLag"}', value: 1}
          - {labels: '{alertname="TidemarkStandbyLag"}', value: 1}
          - {labels: '{alertname="TidemarkBackupTooOld"}', value: 1}
          - {labels: '{alertname="TidemarkDiskSpaceLow"}', value: 1}
          - {labels: '{alertname="TidemarkDiskFillingUp"}', value: 1}
          - {labels: '{alertname="TidemarkCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TidemarkDamagedRecords"}', value: 1}
          - {labels: '{alertname="TidemarkCacheFault"}', value: 1}
          - {labels: '{alertname="TidemarkCommitsShed"}', value: 1}
          - {labels: '{alertname="TidemarkSlowCommits"}', value: 1}
          - {labels: '{alertname="TidemarkSlowLogSync"}', value: 1}
          - {labels: '{alertname="TidemarkClientLag"}', value: 1}

  # A daily backup that has stopped raises its alert while the 25 hours of history still cover it.
  - interval: 1m
    input_series:
      - series: 'tidemark_backup_age_seconds{job="tidemark",instance="a"}'
        values: '84600+60x90'
    promql_expr_test:
      - expr: count(ALERTS{alertname="TidemarkBackupTooOld",alertstate="firing"})
        eval_time: 40m
        exp_samples: []
      - expr: count(ALERTS{alertname="TidemarkBackupTooOld",alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{}', value: 1}
