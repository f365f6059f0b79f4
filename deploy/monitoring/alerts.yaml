# Alerts for Keelhaul. Give each cluster a scrape job of its own.
#
# Every node reports the cluster as it sees it, and one that is cut off sees the
# worst. So the rules about the cluster take the most hopeful view, with min.
# A failover takes seconds, and must wake nobody.
groups:
  - name: keelhaul
    rules:
      - alert: KeelhaulShardsLost
        expr: max by (job) (keelhaul_cluster_shard_conditions{condition="lost"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Shards have lost most of their disks.
          description: Put the old disks back, or see `keelhaul recover`.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulshardslost

      - alert: KeelhaulShardsUnavailable
        expr: min by (job) (keelhaul_cluster_shard_conditions{condition="unavailable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some actors cannot be reached from any node.
          description: Start the nodes that are down, or mend the network. `keelhaul doctor` names them.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulshardsunavailable

      # Only the node that has the work can see this, so any node's word counts.
      - alert: KeelhaulShardsStalled
        expr: max by (job) (keelhaul_cluster_shard_conditions{condition="stalled"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Shards have work, and commit nothing.
          description: '`keelhaul doctor` names them, and their nodes.'
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulshardsstalled

      - alert: KeelhaulNoNodeAnswers
        expr: max by (job) (up) == 0 and on (job) max_over_time(keelhaul_node_ready[1d]) >= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node can be scraped.
          description: Check the nodes, and then the scraper's token and authority.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulnonodeanswers

      - alert: KeelhaulReplicasDiverged
        expr: keelhaul_replication_divergences_total > 0
        labels: {severity: critical}
        annotations:
          summary: Replicas that should be equal differ.
          description: Keep the data folders and the logs. Suspect hardware first, then report a bug.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulreplicasdiverged

      - alert: KeelhaulSendsFailing
        expr: |
          sum by (job) (rate(keelhaul_http_sends_total{outcome=~"unavailable|minority|overloaded"}[2m]))
          / sum by (job) (rate(keelhaul_http_sends_total[2m])) > 0.05
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 5% of sends are turned away or time out.
          description: Run `keelhaul doctor`.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulsendsfailing

      - alert: KeelhaulNodeDown
        expr: min by (job) (keelhaul_cluster_nodes{state="dead"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Nodes are down or cut off.
          description: Start them, or `keelhaul node remove` those that are gone for good.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulnodedown

      - alert: KeelhaulNodeNotReady
        expr: keelhaul_node_ready == 0 unless keelhaul_standby_lag_seconds > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node runs, but takes no sends.
          description: Its /readyz says why.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulnodenotready

      - alert: KeelhaulReplicasMissing
        expr: min by (job) (keelhaul_cluster_shard_conditions{condition="under_replicated"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Shards lack a replica, and repair has not made up for it.
          description: Stop no other node. Bring the missing one back, or add one.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulreplicasmissing

      - alert: KeelhaulHostsFlapping
        expr: sum by (job) (increase(keelhaul_host_fences_total[5m])) > max by (job) (keelhaul_cluster_shards)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Shards keep changing hosts.
          description: Look in the logs for the node that keeps giving them up. It is starved, or loses packets.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulhostsflapping

      - alert: KeelhaulSendsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(keelhaul_http_request_duration_seconds_bucket{route=~"send|batch"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One send in a hundred takes over half a second.
          description: Look for a slow disk, a busy node or a hot actor in the console.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulsendsslow

      - alert: KeelhaulDiskFilling
        expr: keelhaul_disk_free_bytes < 0.1 * keelhaul_disk_size_bytes or keelhaul_disk_free_bytes < keelhaul_disk_needed_bytes or predict_linear(keelhaul_disk_free_bytes[6h], 4 * 3600) < 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A disk is nine tenths full, is down to its reserve, or will be full within four hours.
          description: Turns are held back at the reserve, and a node stops when it is full. Make room, or add nodes.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhauldiskfilling

      - alert: KeelhaulDiskSlow
        expr: histogram_quantile(0.5, rate(keelhaul_disk_sync_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Most syncs take over 100 ms.
          description: Look for other users of the disk, or a cap on its operations; or drain the node.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhauldiskslow

      - alert: KeelhaulMessagesParked
        expr: sum by (job) (keelhaul_host_parked) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Messages keep failing, and are parked.
          description: See `keelhaul parked`. Mend the handler and deploy, or skip them.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulmessagesparked

      - alert: KeelhaulMailStuck
        expr: sum by (job) (keelhaul_host_routes_stuck) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Mail between actors is not getting through.
          description: Its receivers are unavailable, overloaded or have a message parked. Run `keelhaul doctor`.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulmailstuck

      - alert: KeelhaulTimersLate
        expr: max by (job) (keelhaul_host_timers_late_seconds) > 15
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Timers run over 15 s late.
          description: More are due than the nodes can run. Run `keelhaul doctor`.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaultimerslate

      - alert: KeelhaulHandlersFailing
        expr: sum by (job) (rate(keelhaul_host_handler_failures_total[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Handlers keep panicking, overrunning or failing.
          description: Run `keelhaul top`, and search the logs for "a handler failed".
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulhandlersfailing

      - alert: KeelhaulMailRefused
        expr: sum by (job, type, message) (increase(keelhaul_handler_refused_mail_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: Actors have refused mail, and its senders are not told.
          description: "`keelhaul parked list --refused` has the reasons."
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulmailrefused

      - alert: KeelhaulRefusalsJumped
        expr: |
          sum by (job, type, message) (rate(keelhaul_handler_outcomes_total{outcome="refused"}[5m]))
          / sum by (job, type, message) (rate(keelhaul_handler_outcomes_total[5m]))
          > 0.01 + 2 * sum by (job, type, message) (rate(keelhaul_handler_outcomes_total{outcome="refused"}[6h] offset 1h))
          / sum by (job, type, message) (rate(keelhaul_handler_outcomes_total[6h] offset 1h))
          and sum by (job, type, message) (increase(keelhaul_handler_outcomes_total{outcome="refused"}[5m])) >= 10
          and on (job) min by (job) (keelhaul_node_build_age_seconds) < 3600
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Since a deploy, a handler refuses over twice its former share of messages.
          description: A refusal is final. Run `keelhaul top`, and go back if the release is wrong.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulrefusalsjumped

      - alert: KeelhaulCallsFailing
        expr: |
          sum by (job, service) (rate(keelhaul_host_call_attempts_total{outcome="failed"}[5m]))
          / sum by (job, service) (rate(keelhaul_host_call_attempts_total[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Most calls to an outside service fail.
          description: They are repeated until it answers. See `keelhaul calls list --failing`.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulcallsfailing

      - alert: KeelhaulCallsHeld
        expr: sum by (job) (keelhaul_host_shards_holding_calls) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: No call leaves, since a restore or a recovery.
          description: Compare `keelhaul calls list` with the services' books, and run `keelhaul calls release`.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulcallsheld

      - alert: KeelhaulCallsUnsettled
        expr: sum by (job) (keelhaul_host_shards_unsettled) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Unnamed calls of mail and timers are parked, since the books of a loss are not settled.
          description: Their deadlines run on. See `keelhaul doctor` and `keelhaul calls settle --help`.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulcallsunsettled

      - alert: KeelhaulSettingsUnconfirmed
        expr: max by (job) (keelhaul_node_settings_unconfirmed) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A recovery may have lost settings, such as the archive, and no history expires.
          description: See `keelhaul doctor` and `keelhaul set confirm --help`.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulsettingsunconfirmed

      - alert: KeelhaulServiceHeld
        expr: max by (job, service) (keelhaul_host_service_held) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: An operator has held a service's calls, and has not released them.
          description: Run `keelhaul calls release --service NAME` once the wrong calls are skipped.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulserviceheld

      - alert: KeelhaulCertificateExpiring
        expr: max by (job) (keelhaul_node_certificate_expiring) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A node's api.crt is about to expire, and then no client can connect.
          description: Renew it. `keelhaul doctor` names the nodes and the date.
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulcertificateexpiring

      - alert: KeelhaulArchiveBehind
        expr: min by (job) (keelhaul_archive_cut_age_seconds - (keelhaul_archive_cut_interval_seconds > 0)) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The archive has no recent cut, so a restore would lose more than it should.
          description: '`keelhaul doctor` says what holds it up.'
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaularchivebehind

      - alert: KeelhaulLeaseRunsDown
        expr: min by (job) (keelhaul_archive_lease_overdue_seconds and keelhaul_archive_cut_interval_seconds > 0) > 70
        labels: {severity: critical}
        annotations:
          summary: A primary that has a standby cannot write to its archive, and stops three minutes after it last did.
          description: '`keelhaul doctor` says why, and how to go on without the standby.'
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulleaserunsdown

      - alert: KeelhaulStandbyBehind
        expr: max by (job) (keelhaul_standby_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The standby is not at a recent cut, so a promotion would take long or lose much.
          description: '`keelhaul standby status` says what holds it up.'
          runbook_url: https://github.com/keelhaul/keelhaul/blob/main/docs/monitoring.md#keelhaulstandbybehind
