# promtool test rules packaging/alerts/alerts-test.yml
# One cluster that is healthy for ten minutes, and then has every trouble at once.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tern", instance="chassis-0"}', values: 1x10 0x20}
      - {series: 'tern_input_ready{job="tern", instance="input-0"}', values: 1x10 0x20}
      - {series: 'tern_input_ready{job="tern", instance="input-1"}', values: 1x25 0x5}
      - {series: 'tern_input_backlog_age_seconds{job="tern", instance="input-1"}', values: 0x10 60+60x20}
      - {series: 'tern_input_lagging_switches{job="tern", instance="input-1"}', values: 0x10 3x20}
      - {series: 'tern_input_troubled_agents{job="tern", instance="input-1"}', values: 0x10 1x20}
      - {series: 'tern_input_fatal_losses{instance="input-1", kind="controller"}', values: 0x10 2x20}
      - {series: 'tern_input_fatal_losses{instance="input-1", kind="zone"}', values: 0x10 2x20}
      - {series: 'tern_input_zones{instance="input-1"}', values: 3x30}
      - {series: 'tern_stream_mismatches_total{instance="logical-0"}', values: 0x15 1x15}
      - {series: 'tern_input_stage_seconds_bucket{stage="install", le="0.01"}', values: 0+600x10 6000x20}
      - {series: 'tern_input_stage_seconds_bucket{stage="install", le="1"}', values: 0+600x30}
      - {series: 'tern_input_stage_seconds_bucket{stage="install", le="+Inf"}', values: 0+600x30}
      - {series: 'tern_input_throttled_total{cause="tenant_rate"}', values: 0+600x30}
      - {series: 'tern_http_responses_total{code="429"}', values: 0+600x10 7200+1200x20}
      - {series: 'tern_log_leader_changes_total{instance="input-1"}', values: 1x10 2+1x20}
      - {series: 'tern_log_snapshots_total{result="failed", instance="input-1"}', values: 0x10 1x20}
      - {series: 'tern_disk_trouble{instance="input-1"}', values: 0x10 1x20}
      - {series: 'tern_chassis_bundles_total{result="repaired"}', values: 0x10 1x20}
      - {series: 'tern_certificate_expiry_timestamp_seconds{instance="input-1"}', values: 7776900x30}
      - {series: 'tern_input_rollout_stopped{instance="input-1"}', values: 0x10 1x20}
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - eval_time: 22m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TernNotInstalling"}', value: 1}
          - {labels: '{alertname="TernStreamMismatch"}', value: 1}
          - {labels: '{alertname="TernControllerDown"}', value: 1}
          - {labels: '{alertname="TernInputNotReady"}', value: 1}
          - {labels: '{alertname="TernSwitchesLagging"}', value: 1}
          - {labels: '{alertname="TernNoSpare"}', value: 1}
          - {labels: '{alertname="TernZoneIsVital"}', value: 1}
          - {labels: '{alertname="TernAgentsInTrouble"}', value: 1}
          - {labels: '{alertname="TernInstallsSlow"}', value: 1}
          - {labels: '{alertname="TernOverloaded"}', value: 1}
          - {labels: '{alertname="TernLeaderUnstable"}', value: 1}
          - {labels: '{alertname="TernDiskTrouble"}', value: 1}
          - {labels: '{alertname="TernSnapshotsFailing"}', value: 1}
          - {labels: '{alertname="TernTablesEdited"}', value: 1}
          - {labels: '{alertname="TernCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TernRolloutStopped"}', value: 1}
      - eval_time: 28m
        expr: count(ALERTS{alertstate="firing", alertname="TernNotSaving"})
        exp_samples: [{labels: '{}', value: 1}]
  # An idle cluster that loses its logical controllers.
  - interval: 1m
    input_series:
      - {series: 'tern_input_ready{job="tern", instance="input-0"}', values: 1x10}
      - {series: 'tern_input_unserved_logical_shards{job="tern", instance="input-0"}', values: 0x5 1x5}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - eval_time: 8m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="TernNotInstalling"}', value: 1}]
  # One input controller hears no chassis controller, and so knows of no trouble.
  - interval: 1m
    input_series:
      - {series: 'tern_input_ready{job="tern", instance="input-0"}', values: 1x5}
      - {series: 'tern_input_ready{job="tern", instance="input-1"}', values: 1x5}
      - {series: 'tern_input_unserved_chassis_shards{job="tern", instance="input-0"}', values: 0x5}
      - {series: 'tern_input_unserved_chassis_shards{job="tern", instance="input-1"}', values: 2x5}
      - {series: 'tern_input_backlog_age_seconds{job="tern", instance="input-0"}', values: 60x5}
      - {series: 'tern_input_backlog_age_seconds{job="tern", instance="input-1"}', values: 0x5}
      - {series: 'tern_input_lagging_switches{job="tern", instance="input-0"}', values: 1x5}
      - {series: 'tern_input_lagging_switches{job="tern", instance="input-1"}', values: 0x5}
      - {series: 'tern_input_troubled_agents{job="tern", instance="input-0"}', values: 1x5}
      - {series: 'tern_input_troubled_agents{job="tern", instance="input-1"}', values: 0x5}
    promql_expr_test:
      - eval_time: 4m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TernNotInstalling"}', value: 1}
          - {labels: '{alertname="TernSwitchesLagging"}', value: 1}
          - {labels: '{alertname="TernAgentsInTrouble"}', value: 1}
  # The input controllers are down and not ready by turns.
  - interval: 1m
    input_series:
      - {series: 'tern_input_ready{job="tern", instance="input-0"}', values: 1 0 stale 0 stale 0}
    promql_expr_test:
      - eval_time: 5m
        expr: count(ALERTS{alertstate="firing", alertname="TernNotSaving"})
        exp_samples: [{labels: '{}', value: 1}]
  # Two members keep electing, and the third is cut off.
  - interval: 1m
    input_series:
      - {series: 'tern_log_leader_changes_total{instance="input-0"}', values: 1x10}
      - {series: 'tern_log_leader_changes_total{instance="input-1"}', values: 1+2x10}
      - {series: 'tern_log_leader_changes_total{instance="input-2"}', values: 1+2x10}
    promql_expr_test:
      - eval_time: 10m
        expr: count(ALERTS{alertstate="firing", alertname="TernLeaderUnstable"})
        exp_samples: [{labels: '{}', value: 1}]
  # The disks are full. The members still serve reads, so they are ready.
  - interval: 1m
    input_series:
      - {series: 'tern_input_ready{job="tern", instance="input-0"}', values: 1x10}
      - {series: 'tern_input_disks_full{job="tern", instance="input-0"}', values: 0x4 1x5}
    promql_expr_test:
      - eval_time: 3m
        expr: count(ALERTS{alertstate="firing", alertname="TernNotSaving"})
        exp_samples: []
      - eval_time: 8m
        expr: count(ALERTS{alertstate="firing", alertname="TernNotSaving"})
        exp_samples: [{labels: '{}', value: 1}]
