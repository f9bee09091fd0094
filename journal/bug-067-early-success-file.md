# Bug 67: `_SUCCESS` preceded most of its partition by default

**Found by** the tester of the known issues.

**Symptom.** With only `sink.partition-commit.policy.kind`, an hourly partition had its success file after 1 of 4 punctual rows.

**Cause.** Flink's defaults, `process-time` and no delay, make a partition due at its first checkpoint.

**No right time exists.** Without a partition's time and length, any later record of an unbounded input can belong to any partition. Waiting for the
end of the input would silently write no success file at all.

**Fix.** Admission refuses a new sink with success files whose input is unbounded, unless it sets the trigger or the delay. The message names
`partition-time`, and `process-time` as the consent to Flink's behaviour. Bounded jobs are not refused, since their exit marks the end.
Nor are sinks that a checkpoint already has: their trigger cannot change, because it decides whether the query has watermarks.

**Test.** `test_an_hourly_partition_has_no_success_file_after_its_first_window` in `tests/integration/completeness/test_sink_completeness.py`, which fails with 897b4eb.
