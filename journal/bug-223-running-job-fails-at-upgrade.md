# Bug 223: a running Kafka job of a 0.1.0 cluster fails when its nodes are upgraded

Found by the tester of the control plane.

## How it showed

All nodes of a 0.1.0 cluster get SIGTERM while a job reads Kafka, and nodes of the current release start on the store.
The job fails: "node ... compiles job 'job' to another plan than the leader: its release differs", although all nodes
have one binary. `submit` resumes it with the right rows. The job continues by itself under 0.1.0, as does a job of
0.2.0 under the current release. 256570b and 897b4eb have the bug too.

## The promise

Running jobs resume when all nodes are replaced (CL1), and a 0.1.0 job continues in append order (ED3).
`docs/migration.md` stops the job first, but the upgrade steps of `CHANGELOG.md` only stop the nodes.

## The cause

Without a submission, only `PrepareJob` (`src/cluster/jobs/job_coordinator.cpp`) migrates the manifest.
`MigrateIdentity` does not set a table's `has_append_order`, which an admission sets by replacing the whole identity.
`CheckPlanIdentity` (`attempt_runner.cpp`) compares the identity's bytes.

## The fix

`MigrateFingerprints` takes `has_append_order` from the plan. It does not if the job's queries have separate positions in a table,
because an admission must refuse that change of order. Such a job still fails at the upgrade, and its submission names the remedy.

## The test

`test_running_kafka_job_of_the_first_release_resumes` in `tests/integration/upgrades/test_release_change.py`. It passes with the
binary of 0.1.0.
