# Bug 99: monitoring was false

## The backlog and the group offsets of a recreated topic were wrong

**Found by** the tester of the Kafka connector and the tester of the connectors' leads.

**Symptom.** After a topic was recreated and skipped, `lockstep_job_unread_records` was 0 with 1,000 unread records. If the successor had fewer
partitions, every commit of offsets logged a warning.

**Cause.** `ConsumerOffsets` grouped partitions by topic name, which the deleted topic shares with its successor.

**Fix.** It groups them by name and topic id, at no cost.

**Tests.** `test_backlog_and_group_offsets_are_those_of_the_recreated_topic` in `test_partition_listing.py`.

## A job that restarted during a Kafka outage raised no alert

**Found by** the tester of the control plane.

**Symptom.** The job was `running` without a warning, its counters were absent, and no alert rule fired.

**Cause.** The coordinator kept the manifest only after it had listed the partitions. Without a manifest the monitor polled no end offsets, and
`LockstepCheckpointsStalled` needed the absent counter.

**Fix.** The coordinator keeps the manifest that it reads to compile the plan, at no further request. The rule now fires unless the counter changes, which
also covers a job that cannot be compiled. A new metric for "no attempt" was therefore not needed. `submit` prints the failure of a job that has not started.

**Tests.** `test_job_that_restarts_during_an_outage_has_a_warning_and_metrics` timed out before. `alerts_test.yml` has a job without the counter.

## `/healthz` was 200 without a leader

**Found by** the tester of the control plane.

**Cause.** A node without a view took the leader from the last log entry that it had read, however old.

**Fix.** `/healthz` and `/api/v1/node` use the election's own test of the lease. A node that has lost the store therefore answers 503 even if a leader
exists. The job API still redirects to the last known leader, which may be right. The Helm chart's probes use `/livez` and `/readyz`, whose conditions are unchanged.

**Test.** `test_healthz_fails_without_a_leader`, which was an expected failure.
