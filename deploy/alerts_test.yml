# Unit tests of alerts.yml: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="umbra-server", instance="a"}', values: 1x70}
      - {series: 'umbra_server_shard_available{shard="0", instance="a"}', values: 1x70}
      # One server that reaches no leader does not make the shard unavailable.
      - {series: 'umbra_server_shard_available{shard="0", instance="b"}', values: 0x70}
      - {series: 'umbra_replica_active{shard="0", replica="a"}', values: 0x5 1x65}
      - {series: 'umbra_server_disk_available_bytes{instance="a"}', values: 100000-10x70}
      - {series: 'umbra_replica_disk_healthy{shard="0", replica="a"}', values: 1x70}
      - {series: 'umbra_replica_clock_trusted{shard="0", replica="a"}', values: 1x70}
      - {series: 'umbra_shard_planner_errors_total{shard="0"}', values: 0x70}
      - {series: 'umbra_shard_overload_refusals_total{shard="0"}', values: 0+30x70}
      - {series: 'umbra_api_call_duration_seconds_bucket{method="/umbra.v1.TaskService/SubmitTask", le="0.025"}', values: 0+1000x70}
      - {series: 'umbra_api_call_duration_seconds_bucket{method="/umbra.v1.TaskService/SubmitTask", le="0.25"}', values: 0+1001x70}
      - {series: 'umbra_api_call_duration_seconds_bucket{method="/umbra.v1.TaskService/SubmitTask", le="+Inf"}', values: 0+1001x70}
      - {series: 'umbra_fleet_cells{shard="0", state="ready"}', values: 640x70}
      - {series: 'umbra_fleet_jobs{shard="0"}', values: 38400x70}
      - {series: 'umbra_shard_slow_cuts_total{shard="0"}', values: 0x70}
      # A link outage of 15 minutes.
      - {series: 'umbra_fleet_cells{shard="0", state="unreachable"}', values: 16x15 0x55}
      # A planned gap of an orbit.
      - {series: 'umbra_fleet_cells{shard="1", state="unreachable"}', values: 16x70}
      - {series: 'umbra_fleet_out_of_contact_cells{shard="1"}', values: 16x70}
      - {series: 'umbra_fleet_stale_telemetry_cells{shard="0"}', values: 0x70}
      - {series: 'umbra_fleet_safety_alarm_cells{shard="0"}', values: 0x70}
      - {series: 'umbra_server_certificate_expiry_timestamp_seconds{instance="a"}', values: 5184000x70}
      # The archiver reports to one server.
      - {series: 'umbra_backup_archived_timestamp_seconds{shard="0", instance="a"}', values: 0+60x70}
      - {series: 'umbra_backup_archived_timestamp_seconds{shard="0", instance="b"}', values: 0x70}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[70m])
        eval_time: 70m
        exp_samples: []

  - name: each failure raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="umbra-server", instance="a"}', values: 0x70}
      - {series: 'umbra_server_shard_available{shard="0", instance="b"}', values: 0x70}
      - {series: 'umbra_replica_active{shard="0", replica="a"}', values: 0x70}
      - {series: 'umbra_server_disk_available_bytes{instance="a"}', values: 100000-1000x70}
      - {series: 'umbra_replica_disk_healthy{shard="0", replica="a"}', values: 0x70}
      - {series: 'umbra_replica_clock_trusted{shard="0", replica="a"}', values: 0x70}
      - {series: 'umbra_shard_planner_errors_total{shard="0"}', values: 0x65 1x5}
      - {series: 'umbra_shard_overload_refusals_total{shard="0"}', values: 0+120x70}
      - {series: 'umbra_api_call_duration_seconds_bucket{method="/umbra.v1.TaskService/SubmitTask", le="0.025"}', values: 0+900x70}
      - {series: 'umbra_api_call_duration_seconds_bucket{method="/umbra.v1.TaskService/SubmitTask", le="0.25"}', values: 0+1000x70}
      - {series: 'umbra_api_call_duration_seconds_bucket{method="/umbra.v1.TaskService/SubmitTask", le="+Inf"}', values: 0+1000x70}
      - {series: 'umbra_fleet_cells{shard="0", state="lost"}', values: 1x70}
      - {series: 'umbra_fleet_out_of_contact_cells{shard="0"}', values: 0x70}
      - {series: 'umbra_fleet_cells{shard="0", state="quarantined"}', values: 1x70}
      - {series: 'umbra_fleet_duplicate_agent_cells{shard="0"}', values: 1x70}
      - {series: 'umbra_fleet_stale_telemetry_cells{shard="0"}', values: 16x70}
      - {series: 'umbra_fleet_safety_alarm_cells{shard="0"}', values: 1x70}
      - {series: 'umbra_tasks_late_total{shard="0"}', values: 0+2x70}
      - {series: 'umbra_tasks_finished_total{shard="0", state="failed"}', values: 0+20x70}
      - {series: 'umbra_tasks_finished_total{shard="0", state="succeeded"}', values: 0+80x70}
      - {series: 'umbra_fleet_work_at_risk_watt_hours{shard="0", failure="cell"}', values: 3000x70}
      - {series: 'umbra_fleet_reserved_power_watts{shard="0"}', values: 2000x70}
      - {series: 'umbra_server_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x70}
      - {series: 'umbra_backup_archived_timestamp_seconds{shard="0", instance="a"}', values: 0+60x60 3600x9}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="UmbraShardUnavailable", severity="critical"}', value: 1}
          - {labels: '{alertname="UmbraServerDown", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraReplicaInactive", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraDiskFilling", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraReplicaDiskFailing", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraReplicaClockWrong", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraPlannerErrors", severity="critical"}', value: 1}
          - {labels: '{alertname="UmbraSubmissionsSlow", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraOverloaded", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraCellsSilent", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraCellsQuarantined", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraDuplicateAgent", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraTelemetryStale", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraSafetyShareUnmet", severity="critical"}', value: 1}
          - {labels: '{alertname="UmbraTasksLate", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraTasksFailing", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraWorkAtRisk", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraCertificateExpiring", severity="warning"}', value: 1}
          - {labels: '{alertname="UmbraArchiveLagging", severity="warning"}', value: 1}

  - name: many jobs, many cells and a slow cut each show that a shard is too large
    interval: 1m
    input_series:
      - {series: 'umbra_fleet_jobs{shard="0"}', values: 300001x30}
      - {series: 'umbra_fleet_cells{shard="1", state="ready"}', values: 4990x30}
      - {series: 'umbra_fleet_cells{shard="1", state="draining"}', values: 16x30}
      - {series: 'umbra_shard_slow_cuts_total{shard="2"}', values: 0x5 1x25}
    promql_expr_test:
      - expr: count(ALERTS{alertname="UmbraShardTooLarge", alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{}', value: 3}
