# Bug 378: A stop during a broker's outage never commits its offsets

Found by the tester of the cluster's history. 256570b has it.

**Symptom.** A job from Kafka to files is stopped while its broker is unreachable for a few seconds. `stop` exits with 0, and the job document has
`is_drained` and no warning; only the leader's log has one. The cluster keeps running, but does not commit once the broker is back. A successor at
`group-offsets` that names the job repeats every record since the last successful commit. Without the outage, nothing is repeated.

**Promises.** MO7: a warning names a failed commit, and the job keeps retrying. `docs/kafka.md`: `group-offsets` starts where the named predecessor stopped.

**Cause.** `AttemptCoordinator::CheckDrained` waits only until the commit has failed or has taken 5 s. `OffsetCommitter` and its error end with the
attempt. By the code, the last commit of a bounded job has the same defect.

**Fix.** `OffsetCommitter` retries a transient failure, and the job is not drained until its last commit has succeeded or was refused. A stop that outlasts its timeout exits with 3, as it does
for unpublished output. Retrying after the job's end was rejected: `run` exits then, and a successor could start first.

**Cost.** A bounded job waits for its group's coordinator, and a stop is not clean without it. `'properties.commit.offsets.on.checkpoint' = 'false'` avoids both.

**Test.** `test_a_stop_during_a_broker_outage_commits_its_offsets` in `tests/integration/consumer_groups/test_last_offset_commit.py`.
