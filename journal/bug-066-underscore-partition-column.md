# Bug 66: a partition column whose name starts with `_` hid all rows

**Found by** the tester of the file connectors.

**Symptom.** With `PARTITIONED BY (_dt)`, `verify` reported every row as missing, and `diff` compared nothing.

**Cause.** The directories equal Flink's, but the rule for committed output excluded every component that starts with `_` or `.`.

**Fix.** A directory whose name contains `=` is a partition, and is visible. Lockstep's own hidden directories have no `=`. Escaping the underscore
was rejected because the directories would differ from Flink's, and a refusal because Flink runs the job.

**Test.** `test_the_name_of_a_partition_column_hides_no_rows` in `tests/integration/completeness/test_sink_completeness.py`. It used to apply the old rule
itself; it now runs `verify` and `diff`, and fails with 897b4eb.
