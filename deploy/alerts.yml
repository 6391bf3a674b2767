# docs/monitoring.md has a section for each alert.
groups:
  - name: umbra
    rules:
      - alert: UmbraShardUnavailable
        expr: max by (shard) (umbra_server_shard_available) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no quorum."
          runbook: docs/monitoring.md#umbrashardunavailable
      - alert: UmbraServerDown
        expr: up{job="umbra-server"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/monitoring.md#umbraserverdown
      - alert: UmbraReplicaInactive
        expr: umbra_replica_active == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} does not count toward the quorum of shard {{ $labels.shard }}."
          runbook: docs/monitoring.md#umbrareplicainactive
      - alert: UmbraDiskFilling
        expr: predict_linear(umbra_server_disk_available_bytes[30m], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 6 hours."
          runbook: docs/monitoring.md#umbradiskfilling
      - alert: UmbraReplicaDiskFailing
        expr: umbra_replica_disk_healthy == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.replica }} is full or stalls."
          runbook: docs/monitoring.md#umbrareplicadiskfailing
      - alert: UmbraReplicaClockWrong
        expr: umbra_replica_clock_trusted == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.replica }} disagrees with the majority."
          runbook: docs/monitoring.md#umbrareplicaclockwrong
      - alert: UmbraPlannerErrors
        expr: increase(umbra_shard_planner_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The ledger of shard {{ $labels.shard }} refused a transaction of its planner."
          runbook: docs/monitoring.md#umbraplannererrors
      - alert: UmbraSubmissionsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(umbra_api_call_duration_seconds_bucket{method="/umbra.v1.TaskService/SubmitTask"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of SubmitTask exceeds 50 ms."
          runbook: docs/monitoring.md#umbrasubmissionsslow
      - alert: UmbraOverloaded
        expr: sum by (shard) (rate(umbra_shard_overload_refusals_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} refuses requests as overload."
          runbook: docs/monitoring.md#umbraoverloaded
      - alert: UmbraShardTooLarge
        expr: max by (shard) (umbra_fleet_jobs) > 300000 or sum by (shard) (umbra_fleet_cells) > 5000 or sum by (shard) (increase(umbra_shard_slow_cuts_total[6h])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A cut on shard {{ $labels.shard }} takes over half of the 5 s within which it must commit."
          runbook: docs/monitoring.md#umbrashardtoolarge
      - alert: UmbraCellsSilent
        expr: sum(umbra_fleet_cells{state=~"lost|unreachable"}) - sum(umbra_fleet_out_of_contact_cells) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} cells have no connected agent."
          runbook: docs/monitoring.md#umbracellssilent
      - alert: UmbraCellsQuarantined
        expr: sum(umbra_fleet_cells{state="quarantined"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} cells are connected, but their disks, transfers or jobs fail."
          runbook: docs/monitoring.md#umbracellsquarantined
      - alert: UmbraDuplicateAgent
        expr: sum(umbra_fleet_duplicate_agent_cells) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A second agent process uses the credentials of {{ $value }} cells."
          runbook: docs/monitoring.md#umbraduplicateagent
      - alert: UmbraTelemetryStale
        expr: sum(umbra_fleet_stale_telemetry_cells) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} cells run on fallback limits."
          runbook: docs/monitoring.md#umbratelemetrystale
      - alert: UmbraSensorLost
        expr: sum(umbra_fleet_sensor_lost_cells) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} cells run no job because they have no sensor."
          runbook: docs/monitoring.md#umbrasensorlost
      - alert: UmbraCopiesMissing
        expr: sum(umbra_fleet_missing_copies) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} copies of checkpoints, results or artifacts await repair."
          runbook: docs/monitoring.md#umbracopiesmissing
      - alert: UmbraTasksLate
        expr: sum(max by (shard) (rate(umbra_tasks_late_total[30m]))) > 0.01 * sum(max by (shard, state) (rate(umbra_tasks_finished_total[30m])))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the tasks start and then miss their deadline."
          runbook: docs/monitoring.md#umbrataskslate
      - alert: UmbraTasksFailing
        expr: sum(max by (shard) (rate(umbra_tasks_finished_total{state="failed"}[30m]))) > 0.1 * sum(max by (shard, state) (rate(umbra_tasks_finished_total[30m])))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "More than 10% of the tasks fail."
          runbook: docs/monitoring.md#umbratasksfailing
      - alert: UmbraWorkAtRisk
        expr: sum(umbra_fleet_work_at_risk_watt_hours{failure="cell"}) / sum(umbra_fleet_reserved_power_watts) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The loss of a cell would cost its jobs {{ $value }} hours of work on average."
          runbook: docs/monitoring.md#umbraworkatrisk
      - alert: UmbraSafetyShareUnmet
        expr: sum(umbra_fleet_safety_alarm_cells) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} cells have a limit below their safety share."
          runbook: docs/monitoring.md#umbrasafetyshareunmet
      - alert: UmbraCertificateExpiring
        expr: umbra_server_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a week."
          runbook: docs/monitoring.md#umbracertificateexpiring
      - alert: UmbraArchiveLagging
        expr: time() - max by (shard) (umbra_backup_archived_timestamp_seconds) > 90
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No archive has the recent commits of shard {{ $labels.shard }}."
          runbook: docs/monitoring.md#umbraarchivelagging
