# promtool test rules alerts_test.yaml
#
# Each test has two clusters: the job "ill", where its alert must fire, and the job
# "well", where it must not. That one often has a passing touch of the same trouble.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'keelhaul_cluster_shard_conditions{condition="lost",job="ill",instance="n1"}', values: "2x40"}
      - {series: 'keelhaul_cluster_shard_conditions{condition="lost",job="well",instance="n1"}', values: "0x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulShardsLost"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_cluster_shard_conditions{condition="unavailable",job="ill",instance="n1"}', values: "5x40"}
      - {series: 'keelhaul_cluster_shard_conditions{condition="unavailable",job="well",instance="n1"}', values: "0x40"}
      - {series: 'keelhaul_cluster_shard_conditions{condition="unavailable",job="well",instance="cut-off"}', values: "24x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulShardsUnavailable"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_cluster_shard_conditions{condition="stalled",job="ill",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_cluster_shard_conditions{condition="stalled",job="ill",instance="cut-off"}', values: "0x40"}
      - {series: 'keelhaul_cluster_shard_conditions{condition="stalled",job="well",instance="n1"}', values: "0x39 1"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulShardsStalled"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'up{job="ill",instance="n1"}', values: "0x40"}
      - {series: 'keelhaul_node_ready{job="ill",instance="n1"}', values: "1"}
      - {series: 'up{job="well",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_node_ready{job="well",instance="n1"}', values: "1x40"}
      - {series: 'up{job="another-program",instance="n1"}', values: "0x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulNoNodeAnswers"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_replication_divergences_total{job="ill",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_replication_divergences_total{job="well",instance="n1"}', values: "0x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulReplicasDiverged"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_http_sends_total{outcome="overloaded",job="ill",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_http_sends_total{outcome="applied",job="ill",instance="n1"}', values: "0+900x40"}
      - {series: 'keelhaul_http_sends_total{outcome="overloaded",job="well",instance="n1"}', values: "0+1x40"}
      - {series: 'keelhaul_http_sends_total{outcome="applied",job="well",instance="n1"}', values: "0+900x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulSendsFailing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_cluster_nodes{state="dead",job="ill",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_cluster_nodes{state="dead",job="well",instance="n1"}', values: "0x37 1x3"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulNodeDown"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_node_ready{job="ill",instance="n1"}', values: "0x40"}
      - {series: 'keelhaul_node_ready{job="well",instance="n1"}', values: "1x37 0x3"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulNodeNotReady"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_cluster_shard_conditions{condition="under_replicated",job="ill",instance="n1"}', values: "9x40"}
      - {series: 'keelhaul_cluster_shard_conditions{condition="under_replicated",job="well",instance="n1"}', values: "0x30 9x10"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulReplicasMissing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_fences_total{job="ill",instance="n1"}', values: "0+10x40"}
      - {series: 'keelhaul_cluster_shards{job="ill",instance="n1"}', values: "24x40"}
      - {series: 'keelhaul_host_fences_total{job="well",instance="n1"}', values: "0x30 16x10"}
      - {series: 'keelhaul_cluster_shards{job="well",instance="n1"}', values: "24x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulHostsFlapping"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_http_request_duration_seconds_bucket{route="send",le="0.5",job="ill",instance="n1"}', values: "0+90x40"}
      - {series: 'keelhaul_http_request_duration_seconds_bucket{route="send",le="1",job="ill",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_http_request_duration_seconds_bucket{route="send",le="+Inf",job="ill",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_http_request_duration_seconds_bucket{route="send",le="0.5",job="well",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_http_request_duration_seconds_bucket{route="send",le="1",job="well",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_http_request_duration_seconds_bucket{route="send",le="+Inf",job="well",instance="n1"}', values: "0+100x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulSendsSlow"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_disk_free_bytes{job="ill",instance="n1"}', values: "900-10x40"}
      - {series: 'keelhaul_disk_size_bytes{job="ill",instance="n1"}', values: "1000x40"}
      - {series: 'keelhaul_disk_free_bytes{job="well",instance="n1"}', values: "900-1x40"}
      - {series: 'keelhaul_disk_size_bytes{job="well",instance="n1"}', values: "1000x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulDiskFilling"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_disk_sync_duration_seconds_bucket{le="0.064",job="ill",instance="n1"}', values: "0x40"}
      - {series: 'keelhaul_disk_sync_duration_seconds_bucket{le="0.256",job="ill",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_disk_sync_duration_seconds_bucket{le="+Inf",job="ill",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_disk_sync_duration_seconds_bucket{le="0.064",job="well",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_disk_sync_duration_seconds_bucket{le="0.256",job="well",instance="n1"}', values: "0+100x40"}
      - {series: 'keelhaul_disk_sync_duration_seconds_bucket{le="+Inf",job="well",instance="n1"}', values: "0+100x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulDiskSlow"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_parked{job="ill",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_host_parked{job="well",instance="n1"}', values: "0x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulMessagesParked"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_routes_stuck{job="ill",instance="n1"}', values: "3x40"}
      - {series: 'keelhaul_host_routes_stuck{job="well",instance="n1"}', values: "0x37 3x3"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulMailStuck"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_timers_late_seconds{job="ill",instance="n1"}', values: "0x37 20x3"}
      - {series: 'keelhaul_host_timers_late_seconds{job="well",instance="n1"}', values: "10x39 20"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulTimersLate"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_handler_failures_total{job="ill",instance="n1"}', values: "0+1x40"}
      - {series: 'keelhaul_host_handler_failures_total{job="well",instance="n1"}', values: "0x38 1x2"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulHandlersFailing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_handler_refused_mail_total{type="a",message="m",job="ill",instance="n1"}', values: "0x20 1x20"}
      - {series: 'keelhaul_handler_refused_mail_total{type="a",message="m",job="well",instance="n1"}', values: "3x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulMailRefused"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_handler_outcomes_total{type="a",message="m",outcome="applied",job="ill",instance="n1"}', values: "0+100x120"}
      - {series: 'keelhaul_handler_outcomes_total{type="a",message="m",outcome="refused",job="ill",instance="n1"}', values: "0+1x110 130+20x9"}
      - {series: 'keelhaul_node_build_age_seconds{job="ill",instance="n1"}', values: "90000+60x110 0+60x9"}
      - {series: 'keelhaul_handler_outcomes_total{type="a",message="m",outcome="applied",job="always",instance="n1"}', values: "0+100x120"}
      - {series: 'keelhaul_handler_outcomes_total{type="a",message="m",outcome="refused",job="always",instance="n1"}', values: "0+20x120"}
      - {series: 'keelhaul_node_build_age_seconds{job="always",instance="n1"}', values: "90000+60x110 0+60x9"}
      - {series: 'keelhaul_handler_outcomes_total{type="a",message="m",outcome="applied",job="undeployed",instance="n1"}', values: "0+100x120"}
      - {series: 'keelhaul_handler_outcomes_total{type="a",message="m",outcome="refused",job="undeployed",instance="n1"}', values: "0+1x110 130+20x9"}
      - {series: 'keelhaul_node_build_age_seconds{job="undeployed",instance="n1"}', values: "90000+60x120"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 120m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulRefusalsJumped"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_call_attempts_total{service="payments",outcome="failed",job="ill",instance="n1"}', values: "0+9x40"}
      - {series: 'keelhaul_host_call_attempts_total{service="payments",outcome="replied",job="ill",instance="n1"}', values: "0+1x40"}
      - {series: 'keelhaul_host_call_attempts_total{service="payments",outcome="failed",job="well",instance="n1"}', values: "0+1x40"}
      - {series: 'keelhaul_host_call_attempts_total{service="payments",outcome="replied",job="well",instance="n1"}', values: "0+9x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulCallsFailing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_shards_holding_calls{job="ill",instance="n1"}', values: "4x40"}
      - {series: 'keelhaul_host_shards_holding_calls{job="well",instance="n1"}', values: "4x5 0x35"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulCallsHeld"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_shards_unsettled{job="ill",instance="n1"}', values: "4x5"}
      - {series: 'keelhaul_host_shards_unsettled{job="well",instance="n1"}', values: "0x5"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulCallsUnsettled"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_node_settings_unconfirmed{job="ill",instance="n1"}', values: "1x20"}
      - {series: 'keelhaul_node_settings_unconfirmed{job="well",instance="n1"}', values: "1x10 0x10"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulSettingsUnconfirmed"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_host_service_held{service="payments",job="ill",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_host_service_held{service="payments",job="well",instance="n1"}', values: "1x20 0x20"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulServiceHeld"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_node_certificate_expiring{job="ill",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_node_certificate_expiring{job="ill",instance="n2"}', values: "0x40"}
      - {series: 'keelhaul_node_certificate_expiring{job="well",instance="n1"}', values: "1x5 0x35"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulCertificateExpiring"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_archive_cut_age_seconds{job="ill",instance="n1"}', values: "1+60x40"}
      - {series: 'keelhaul_archive_cut_interval_seconds{job="ill",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_archive_cut_age_seconds{job="ill",instance="joining"}', values: "0x40"}
      - {series: 'keelhaul_archive_cut_interval_seconds{job="ill",instance="joining"}', values: "0x40"}
      - {series: 'keelhaul_archive_cut_age_seconds{job="well",instance="n1"}', values: "290x40"}
      - {series: 'keelhaul_archive_cut_interval_seconds{job="well",instance="n1"}', values: "300x40"}
      - {series: 'keelhaul_archive_cut_age_seconds{job="well",instance="cut-off"}', values: "1+60x40"}
      - {series: 'keelhaul_archive_cut_interval_seconds{job="well",instance="cut-off"}', values: "300x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulArchiveBehind"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_standby_lag_seconds{job="ill",instance="n1"}', values: "1+60x40"}
      - {series: 'keelhaul_standby_lag_seconds{job="ill",instance="n2"}', values: "1x40"}
      - {series: 'keelhaul_standby_lag_seconds{job="well",instance="n1"}', values: "1x40"}
      - {series: 'keelhaul_node_ready{job="well",instance="n1"}', values: "0x40"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulStandbyBehind"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelhaul_archive_lease_overdue_seconds{job="ill",instance="n1"}', values: "0 60 120"}
      - {series: 'keelhaul_archive_cut_interval_seconds{job="ill",instance="n1"}', values: "1x2"}
      - {series: 'keelhaul_archive_lease_overdue_seconds{job="ill",instance="joining"}', values: "0x2"}
      - {series: 'keelhaul_archive_cut_interval_seconds{job="ill",instance="joining"}', values: "0x2"}
      - {series: 'keelhaul_archive_lease_overdue_seconds{job="well",instance="n1"}', values: "0x2"}
      - {series: 'keelhaul_archive_cut_interval_seconds{job="well",instance="n1"}', values: "1x2"}
      - {series: 'keelhaul_archive_lease_overdue_seconds{job="well",instance="cut-off"}', values: "180x2"}
      - {series: 'keelhaul_archive_cut_interval_seconds{job="well",instance="cut-off"}', values: "1x2"}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{job="ill",alertname="KeelhaulLeaseRunsDown"}', value: 1}]
