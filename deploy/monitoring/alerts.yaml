groups:
  - name: tessera
    rules:
      - alert: TesseraNodeNotReady
        expr: tessera_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is not ready."
          manual: docs/cluster.md#node-states
      - alert: TesseraNodesDown
        expr: max by (role) (tessera_cluster_nodes{state!="up"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes are down or out."
          manual: docs/runbook.md#dead-disk
      - alert: TesseraQuorumLost
        expr: absent(tessera_cluster_healthy) or max(tessera_cluster_groups{state="no_leader"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A metadata group has no leader."
          manual: docs/runbook.md#lost-quorum
      - alert: TesseraLastCopy
        expr: max(tessera_cluster_partitions{state="critical"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have at most one live member."
          manual: docs/runbook.md#dead-rack
      - alert: TesseraRepairStalled
        expr: max(tessera_cluster_repair_pending_blocks) > 0 and sum(rate(tessera_repair_copied_blocks_total[10m])) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Repair has a backlog but copies nothing."
          manual: docs/repair.md
      - alert: TesseraStorageAlmostFull
        expr: max(tessera_cluster_used_bytes) / max(tessera_cluster_capacity_bytes) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Storage is {{ $value | humanizePercentage }} full."
          manual: docs/runbook.md#full-cluster
      - alert: TesseraSavesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tessera_gateway_save_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 save latency is {{ $value | humanizeDuration }}."
          manual: docs/capacity.md
      - alert: TesseraLoadShedding
        expr: sum(rate(tessera_shard_shed_requests_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Journal shards are refusing requests."
          manual: docs/capacity.md
      - alert: TesseraReplicaFault
        expr: tessera_raft_alarmed_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "A metadata replica on {{ $labels.instance }} diverged or its disk failed."
          manual: docs/runbook.md#dead-disk
      - alert: TesseraCorruptBlocks
        expr: increase(tessera_storage_quarantined_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt copies."
          manual: docs/runbook.md#dead-disk
      - alert: TesseraTrashedBlockRead
        expr: increase(tessera_storage_trash_reads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} served a collected block. Set gc.suspended=true and run fsck."
          manual: docs/repair.md
