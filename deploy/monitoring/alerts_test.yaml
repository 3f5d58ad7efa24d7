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
            exp_annotations: {summary: A metadata group has no leader., manual: "docs/runbook.md#lost-quorum"}
