# The thresholds suit a live job with the default checkpoint interval of 10 s.
# A job's series move to another instance with the leader, so every rule aggregates that label away.
groups:
  - name: lockstep
    rules:
      - alert: LockstepNoLeader
        # The second term holds when every node that had reported is down.
        expr: >-
          max by (job) (lockstep_node_is_leader) == 0
          or (max by (job) (up) == 0 and on (job) max_over_time(lockstep_build_info[1d]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has no leader, so no job runs.
          description: Check that the nodes run and can write to the store.
      - alert: LockstepNodeOutsideCluster
        expr: lockstep_node_is_member == 0 or (up == 0 and on (job, instance) max_over_time(lockstep_build_info[1d]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} is not a member of the cluster.
          description: It is down, or cannot reach the leader or the store. The other nodes do its work.
      - alert: LockstepJobFailed
        expr: max by (job, job_name) (lockstep_job_state{state="failed"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Job {{ $labels.job_name }} has failed.
          description: '"lockstep status" shows the cause. Remove it, and submit the job again to resume.'
      - alert: LockstepCheckpointsStalled
        # The counter is absent while the leader cannot load the job.
        expr: >-
          max by (job, job_name) (lockstep_job_state{state="running"}) == 1
          unless max by (job, job_name) (changes(lockstep_job_checkpoints_total[5m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Job {{ $labels.job_name }} has saved no checkpoint for 5 minutes.
          description: No output is released. Check the store, and the job's last failure in "lockstep status".
      - alert: LockstepJobRestarting
        expr: max by (job, job_name) (changes(lockstep_job_recoveries_total[15m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: Job {{ $labels.job_name }} has recovered from 3 or more failures in 15 minutes.
          description: The leader's log names each cause.
      - alert: LockstepWatermarkStalled
        expr: max by (job, job_name, table) (lockstep_table_watermark_stall_seconds) > 120
        labels: {severity: warning}
        annotations:
          summary: The watermark of table {{ $labels.table }} in job {{ $labels.job_name }} has stopped.
          description: No window closes. The status page names the partition; check its producer, or set an idle timeout.
      - alert: LockstepConnectorUnavailable
        expr: max by (job, job_name, kind) (lockstep_job_warnings{kind=~"sink|source"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A {{ $labels.kind }} of job {{ $labels.job_name }} is unreachable or slow.
          description: '"lockstep status" names the table and the error.'
      - alert: LockstepOutputDelayed
        expr: max by (job, job_name) (lockstep_query_output_lag_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The output of job {{ $labels.job_name }} is over 5 minutes behind the wall clock.
          description: If the unread input grows, add nodes. Otherwise check the watermark and the sinks.
      - alert: LockstepBackpressure
        expr: max by (job, job_name) (rate(lockstep_job_backpressure_seconds_total[5m])) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Job {{ $labels.job_name }} is paused for its sinks over 20% of the time.
          description: A sink is slow or unreachable. Its output waits in the store.
      - alert: LockstepLateRows
        expr: >-
          max by (job, job_name) (rate(lockstep_query_late_rows_total[10m]))
          / max by (job, job_name) (rate(lockstep_job_checkpointed_events_total[10m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A query of job {{ $labels.job_name }} drops over 1% of the input as late.
          description: Find the delayed producer, or increase the watermark's delay.
      - alert: LockstepMalformedRecords
        expr: max by (job, job_name) (increase(lockstep_job_malformed_records_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Job {{ $labels.job_name }} skips malformed records.
          description: The audit trail has their partitions and offsets.
      - alert: LockstepSpilling
        expr: max by (job, job_name) (rate(lockstep_job_spilled_bytes_total[10m])) > 0
        for: 30m
        labels: {severity: info}
        annotations:
          summary: The state of job {{ $labels.job_name }} exceeds the memory limit.
          description: Results are exact but later. Raise --memory-limit or add nodes.
