# For `promtool test rules`. Each alert must fire for the series named "bad", and for no other.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'lockstep_node_is_leader{job="bad",instance="n1"}', values: 0x60}
      - {series: 'lockstep_node_is_leader{job="good",instance="n1"}', values: 0x60}
      - {series: 'lockstep_node_is_leader{job="good",instance="n2"}', values: 1x60}
    promql_expr_test:
      - expr: sum by (job) (ALERTS{alertname="LockstepNoLeader",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="bad",instance="n1"}', values: 1 0x60}
      - {series: 'lockstep_build_info{job="bad",instance="n1"}', values: '1'}
      - {series: 'up{job="unrelated",instance="n2"}', values: 0x60}
    promql_expr_test:
      - expr: sum by (job) (ALERTS{alertname="LockstepNoLeader",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_node_is_member{job="c",instance="bad"}', values: 0x60}
      - {series: 'lockstep_node_is_member{job="c",instance="good"}', values: 1x60}
    promql_expr_test:
      - expr: sum by (job, instance) (ALERTS{alertname="LockstepNodeOutsideCluster",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",instance="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_job_state{job="c",instance="n1",job_name="bad",state="failed"}', values: 1x60}
      - {series: 'lockstep_job_state{job="c",instance="n1",job_name="good",state="failed"}', values: 0x60}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepJobFailed",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_job_state{job="c",instance="n1",job_name="bad",state="running"}', values: 1x60}
      - {series: 'lockstep_job_state{job="c",instance="n1",job_name="good",state="running"}', values: 1x60}
      - {series: 'lockstep_job_checkpoints_total{job="c",instance="n1",job_name="bad"}', values: 7x60}
      - {series: 'lockstep_job_checkpoints_total{job="c",instance="n1",job_name="good"}', values: 0+6x60}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepCheckpointsStalled",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_job_state{job="c",instance="n1",job_name="bad",state="running"}', values: 1x60}
      - {series: 'lockstep_job_state{job="c",instance="n1",job_name="good",state="running"}', values: 0x60}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepCheckpointsStalled",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_job_recoveries_total{job="c",instance="n1",job_name="bad"}', values: 0+1x60}
      - {series: 'lockstep_job_recoveries_total{job="c",instance="n1",job_name="good"}', values: 0x45 1x15}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepJobRestarting",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_table_watermark_stall_seconds{job="c",instance="n1",job_name="bad",table="bid"}', values: 0+60x60}
      - {series: 'lockstep_table_watermark_stall_seconds{job="c",instance="n1",job_name="good",table="bid"}', values: 1x60}
    promql_expr_test:
      - expr: sum by (job, job_name, table) (ALERTS{alertname="LockstepWatermarkStalled",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad",table="bid"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_query_output_lag_seconds{job="c",instance="n1",job_name="bad"}', values: 400x60}
      - {series: 'lockstep_query_output_lag_seconds{job="c",instance="n1",job_name="good"}', values: 15x60}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepOutputDelayed",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_job_backpressure_seconds_total{job="c",instance="n1",job_name="bad"}', values: 0+30x60}
      - {series: 'lockstep_job_backpressure_seconds_total{job="c",instance="n1",job_name="good"}', values: 0+1x60}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepBackpressure",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_query_late_rows_total{job="c",instance="n1",job_name="bad"}', values: 0+50x60}
      - {series: 'lockstep_query_late_rows_total{job="c",instance="n1",job_name="good"}', values: 0+1x60}
      - {series: 'lockstep_job_checkpointed_events_total{job="c",instance="n1",job_name="bad"}', values: 0+1000x60}
      - {series: 'lockstep_job_checkpointed_events_total{job="c",instance="n1",job_name="good"}', values: 0+1000x60}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepLateRows",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_job_malformed_records_total{job="c",instance="n1",job_name="bad"}', values: 0+1x60}
      - {series: 'lockstep_job_malformed_records_total{job="c",instance="n1",job_name="good"}', values: 5x60}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepMalformedRecords",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'lockstep_job_spilled_bytes_total{job="c",instance="n1",job_name="bad"}', values: 0+9x60}
      - {series: 'lockstep_job_spilled_bytes_total{job="c",instance="n1",job_name="good"}', values: 9x60}
    promql_expr_test:
      - expr: sum by (job, job_name) (ALERTS{alertname="LockstepSpilling",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{job="c",job_name="bad"}', value: 1}]
