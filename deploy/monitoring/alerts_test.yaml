rule_files: [alerts.yaml]
tests:
  - name: the loss of the control leader's metrics is a lost quorum
    interval: 1m
    input_series:
      - {series: tessera_cluster_healthy, values: 1 1 1 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: TesseraQuorumLost, exp_alerts: []}
      - eval_time: 5m
        alertname: TesseraQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: A metadata group has no leader., manual: "docs/operators/runbook.md#lost-quorum"}
  - name: a certificate alerts 14 days before its expiry
    interval: 1m
    input_series:
      - {series: 'tessera_gateway_certificate_expiry_timestamp_seconds{instance="g0"}', values: 1209780x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: TesseraCertificateExpiring, exp_alerts: []}
      - eval_time: 5m
        alertname: TesseraCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: g0}
            exp_annotations: {summary: The HTTPS certificate of g0 expires within 14 days., manual: "docs/operators/proxies.md#renew-a-certificate"}
  - name: a lagging replica alerts unless it gains or fetches a snapshot
    interval: 1m
    input_series:
      - {series: 'tessera_raft_replica_lag_seconds{group="1", member="losing"}', values: 0+60x10}
      - {series: 'tessera_raft_replica_lag_entries{group="1", member="losing"}', values: 0+100x10}
      - {series: 'tessera_raft_replica_lag_seconds{group="1", member="gaining"}', values: 0+60x10}
      - {series: 'tessera_raft_replica_lag_entries{group="1", member="gaining"}', values: 2000-100x10}
      - {series: 'tessera_raft_replica_lag_seconds{group="2", member="joining"}', values: 0+60x10}
      - {series: 'tessera_raft_replica_lag_entries{group="2", member="joining"}', values: 0+100x10}
      - {series: 'tessera_raft_snapshot_progress_ratio{group="2"}', values: 0+0.05x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: TesseraReplicaLagging, exp_alerts: []}
      - eval_time: 8m
        alertname: TesseraReplicaLagging
        exp_alerts:
          - exp_labels: {severity: warning, group: "1", member: losing}
            exp_annotations: {summary: losing is behind in metadata group 1 and is not gaining., manual: "docs/contributors/metadata-replication.md#catching-up"}
  - name: a rebalance alerts only while nothing is copied
    interval: 1m
    input_series:
      - {series: tessera_cluster_rebalance_partitions, values: 12x300}
      - {series: tessera_repair_copied_bytes_total, values: 0+10x120 1200x180}
    alert_rule_test:
      - {eval_time: 2h, alertname: TesseraRebalanceStalled, exp_alerts: []}
      - eval_time: 270m
        alertname: TesseraRebalanceStalled
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "12 partitions wait to move, and nothing is being copied.", manual: "docs/operators/runbook.md#add-a-rack"}
  - name: a job alerts after a day without progress
    interval: 1m
    input_series:
      - {series: 'tessera_job_progress_ratio{kind="fsck", job_id="stalled"}', values: 0.5x1500}
      - {series: 'tessera_job_progress_ratio{kind="gc", job_id="advancing"}', values: 0+0.0001x1500}
    alert_rule_test:
      - {eval_time: 23h, alertname: TesseraJobStalled, exp_alerts: []}
      - eval_time: 25h
        alertname: TesseraJobStalled
        exp_alerts:
          - exp_labels: {severity: warning, kind: fsck, job_id: stalled}
            exp_annotations: {summary: "The fsck job stalled has finished no partition for a day.", manual: "docs/operators/repair.md#jobs"}
  - name: refused saves are critical, and an alarm without a rule of its own is a warning
    interval: 1m
    input_series:
      - {series: 'tessera_cluster_alarms{kind="unwritable"}', values: 1x20}
      - {series: 'tessera_cluster_alarms{kind="node_fault"}', values: 1x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: TesseraSavesRefused
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Saves fail, because partitions have writable nodes in fewer than three domains.", manual: "docs/operators/runbook.md#full-cluster"}
      - {eval_time: 2m, alertname: TesseraClusterAlarm, exp_alerts: []}
      - eval_time: 16m
        alertname: TesseraClusterAlarm
        exp_alerts:
          - exp_labels: {severity: warning, kind: node_fault}
            exp_annotations: {summary: The cluster has the alarm node_fault. The cluster status has the reason., manual: "docs/operators/cluster.md#status"}
  - name: a lost site alerts at once, and the risk to the others after 15 minutes
    interval: 1m
    input_series:
      - {series: 'tessera_cluster_site_up_nodes{site="a"}', values: 7 0x20}
      - {series: 'tessera_cluster_site_up_nodes{site="b"}', values: 7x21}
      - {series: 'tessera_cluster_survives_site_loss{site="a"}', values: 1x21}
      - {series: 'tessera_cluster_survives_site_loss{site="b"}', values: 1 0x20}
    alert_rule_test:
      - eval_time: 3m
        alertname: TesseraSiteDown
        exp_alerts:
          - exp_labels: {severity: critical, site: a}
            exp_annotations: {summary: No node of site a is up., manual: "docs/operators/runbook.md#lost-site"}
      - {eval_time: 10m, alertname: TesseraSiteAtRisk, exp_alerts: []}
      - eval_time: 17m
        alertname: TesseraSiteAtRisk
        exp_alerts:
          - exp_labels: {severity: warning, site: b}
            exp_annotations:
              summary: The cluster may not survive the loss of site b. The cluster status has the reason.
              manual: docs/operators/sites.md#status
