# Example Prometheus alerts. They expect one job, "tern", that scrapes every controller of one
# cluster. docs/monitoring.md says what to do at each.
groups:
  - name: tern
    rules:
      - alert: TernNotSaving
        expr: absent(tern_input_ready{job="tern"} == 1 unless tern_input_disks_full == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: No input controller takes changes.}

      - alert: TernNotInstalling
        expr: >
          min(tern_input_unserved_chassis_shards) > 0 or
          min(tern_input_unserved_logical_shards) > 0 or
          min((tern_input_backlog_age_seconds and tern_input_ready == 1) unless tern_input_unserved_chassis_shards > 0) > 10
        for: 30s
        labels: {severity: page}
        annotations: {summary: Saved changes are not reaching the chassis controllers.}

      - alert: TernStreamMismatch
        expr: increase(tern_stream_mismatches_total[10m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} got different records from two replicas."}

      - alert: TernControllerDown
        expr: up{job="tern"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: TernNoSpare
        expr: min(tern_input_fatal_losses{kind="controller"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: The loss of one more controller would stop changes.}

      - alert: TernZoneIsVital
        expr: min(tern_input_fatal_losses{kind="zone"} and on (instance) tern_input_zones > 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Zones whose loss would stop changes: {{ $value }}."}

      - alert: TernInputNotReady
        expr: tern_input_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is running but takes no changes."}

      # An input controller that misses a chassis shard counts too few, so it has a say only if all do.
      - alert: TernSwitchesLagging
        expr: >
          (min((tern_input_lagging_switches and tern_input_ready == 1) unless tern_input_unserved_chassis_shards > 0)
            or min(tern_input_lagging_switches and tern_input_ready == 1)) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Switches late or in trouble: {{ $value }}."}

      - alert: TernAgentsInTrouble
        expr: >
          (min((tern_input_troubled_agents and tern_input_ready == 1) unless tern_input_unserved_chassis_shards > 0)
            or min(tern_input_troubled_agents and tern_input_ready == 1)) > 0
        labels: {severity: ticket}
        annotations: {summary: "Hypervisors whose agent is missing or reports trouble: {{ $value }}."}

      - alert: TernInstallsSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(tern_input_stage_seconds_bucket{stage="install"}[5m]))) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: One group in a hundred takes over 250 ms from saved to installed.}

      - alert: TernOverloaded
        expr: sum(rate(tern_http_responses_total{code="429"}[2m])) - sum(rate(tern_input_throttled_total{cause=~"tenant_rate|turn|kept_answers"}[2m])) > 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: Changes are being refused for overload.}

      - alert: TernLeaderUnstable
        expr: quantile(0.5, increase(tern_log_leader_changes_total[10m])) > 5
        labels: {severity: ticket}
        annotations: {summary: The input controllers keep electing leaders.}

      - alert: TernDiskTrouble
        expr: tern_disk_trouble > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full, slow or failing."}

      - alert: TernSnapshotsFailing
        expr: increase(tern_log_snapshots_total{result="failed"}[30m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot write a snapshot, so its log keeps growing."}

      - alert: TernTablesEdited
        expr: sum(increase(tern_chassis_bundles_total{result="repaired"}[30m])) > 0
        labels: {severity: ticket}
        annotations: {summary: An audit repaired a switch whose rules something else had changed.}

      - alert: TernRolloutStopped
        expr: max(tern_input_rollout_stopped) > 0
        labels: {severity: ticket}
        annotations: {summary: A rollout of new rules has gone back or halted.}

      - alert: TernCertificateExpiring
        expr: tern_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate that {{ $labels.instance }} relies on ends within 90 days."}
