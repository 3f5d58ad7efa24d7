groups:
  - name: tessera
    rules:
      - alert: TesseraNodeNotReady
        expr: tessera_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is not ready."
          manual: docs/operators/cluster.md#node-states
      - alert: TesseraNodesDown
        expr: max by (role) (tessera_cluster_nodes{state!="up"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes are down or out."
          manual: docs/operators/runbook.md#dead-disk
      - alert: TesseraQuorumLost
        expr: absent(tessera_cluster_healthy) or max(tessera_cluster_groups{state="no_leader"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A metadata group has no leader."
          manual: docs/operators/runbook.md#lost-quorum
      - alert: TesseraSiteDown
        expr: max by (site) (tessera_cluster_site_up_nodes) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node of site {{ $labels.site }} is up."
          manual: docs/operators/runbook.md#lost-site
      - alert: TesseraSiteAtRisk
        expr: min by (site) (tessera_cluster_survives_site_loss) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster may not survive the loss of site {{ $labels.site }}. The cluster status has the reason."
          manual: docs/operators/sites.md#status
      - alert: TesseraLastCopy
        expr: max(tessera_cluster_partitions{state="critical"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have at most one complete copy."
          manual: docs/operators/runbook.md#dead-rack
      - alert: TesseraIncompletePartitions
        expr: max(tessera_cluster_incomplete_partitions) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions may lack blocks that were only on unreachable or lost disks."
          manual: docs/operators/repair.md#incomplete-partitions
      - alert: TesseraLostBlocks
        expr: max(tessera_cluster_alarms{kind="lost_blocks"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "Blocks have no valid copy. The cluster status names the files."
          manual: docs/operators/repair.md#lost-blocks
      - alert: TesseraRepairStalled
        expr: max(tessera_cluster_repair_pending_blocks) > 0 and sum(rate(tessera_repair_copied_blocks_total[10m])) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Repair has a backlog but copies nothing."
          manual: docs/operators/repair.md
      - alert: TesseraStorageAlmostFull
        expr: max(tessera_cluster_used_bytes) / max(tessera_cluster_capacity_bytes) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Storage is {{ $value | humanizePercentage }} full."
          manual: docs/operators/runbook.md#nearly-full-cluster
      - alert: TesseraDiskNearlyFull
        expr: max by (node) (tessera_cluster_disk_fill_ratio) > 0.92
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is {{ $value | humanizePercentage }} full."
          manual: docs/operators/runbook.md#nearly-full-cluster
      - alert: TesseraStorageFullSoon
        expr: min(tessera_cluster_until_full_seconds) < 30 * 86400
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "At the present growth, saves are refused in {{ $value | humanizeDuration }}."
          manual: docs/operators/runbook.md#nearly-full-cluster
      - alert: TesseraSavesRefused
        expr: max(tessera_cluster_alarms{kind="unwritable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Saves fail, because partitions have writable nodes in fewer than three domains."
          manual: docs/operators/runbook.md#full-cluster
      - alert: TesseraClusterAlarm
        expr: max by (kind) (tessera_cluster_alarms{kind!~"unwritable|lost_blocks|last_copy|incomplete|unplaced|map_change_failed|missing_voter|nearly_full|site_at_risk"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has the alarm {{ $labels.kind }}. The cluster status has the reason."
          manual: docs/operators/cluster.md#status
      - alert: TesseraRebalanceStalled
        expr: max(tessera_cluster_rebalance_partitions) > 0 and on () sum(increase(tessera_repair_copied_bytes_total[1h])) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions wait to move, and nothing is being copied."
          manual: docs/operators/runbook.md#add-a-rack
      - alert: TesseraJobStalled
        expr: tessera_job_progress_ratio < 1 and tessera_job_progress_ratio == tessera_job_progress_ratio offset 1d
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} job {{ $labels.job_id }} has finished no partition for a day."
          manual: docs/operators/repair.md#jobs
      - alert: TesseraPlacementBlocked
        expr: max by (kind) (tessera_cluster_alarms{kind=~"unplaced|map_change_failed|missing_voter"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The cluster cannot replace a node: {{ $labels.kind }}. The cluster status has the reason."
          manual: docs/operators/cluster.md#status
      - alert: TesseraSavesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tessera_gateway_save_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 save latency is {{ $value | humanizeDuration }}."
          manual: docs/operators/capacity.md
      - alert: TesseraLoadShedding
        expr: sum(rate(tessera_shard_shed_requests_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Journal shards are refusing requests."
          manual: docs/operators/capacity.md
      - alert: TesseraReplicaFault
        expr: tessera_raft_alarmed_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "A metadata replica on {{ $labels.instance }} diverged or its disk failed."
          manual: docs/operators/runbook.md#dead-disk
      - alert: TesseraReplicaLagging
        expr: >
          max by (group, member) (tessera_raft_replica_lag_seconds > 300 and deriv(tessera_raft_replica_lag_entries[5m]) >= 0)
          unless on (group) min_over_time(tessera_raft_snapshot_progress_ratio[5m]) < 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is behind in metadata group {{ $labels.group }} and is not gaining."
          manual: docs/contributors/metadata-replication.md#catching-up
      - alert: TesseraSnapshotStalled
        expr: count by (instance) (tessera_raft_snapshot_progress_ratio < 1) and on (instance) rate(tessera_raft_received_snapshot_bytes_total[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs a snapshot and receives none."
          manual: docs/contributors/metadata-replication.md#catching-up
      - alert: TesseraCompactionBehind
        expr: rate(tessera_raft_write_delay_seconds_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Commits on {{ $labels.instance }} wait for the compactions of the metadata database."
          manual: docs/contributors/metadata-replication.md#catching-up
      - alert: TesseraCorruptBlocks
        expr: increase(tessera_storage_quarantined_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt copies."
          manual: docs/operators/runbook.md#dead-disk
      - alert: TesseraTrashedBlockRead
        expr: increase(tessera_storage_trash_reads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} served a collected block. Set gc.suspended=true and run fsck."
          manual: docs/operators/repair.md
      - alert: TesseraCertificateExpiring
        expr: tessera_gateway_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} expires within 14 days."
          manual: docs/operators/proxies.md#renew-a-certificate
      - alert: TesseraCertificateInvalid
        expr: tessera_gateway_certificate_reload_failing > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load its certificate files and would not restart."
          manual: docs/operators/proxies.md#renew-a-certificate
