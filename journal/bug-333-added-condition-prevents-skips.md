# Bug 333: a later record that fails an added key condition cannot be skipped

Found by the tester of the fixes to edits and upgrades. It is a regression of 8e5f331f, the fix of bug 293. Commit 6cdd2df does not have it.

**How it showed.** An edit adds `WHERE CAST(k AS INT) > 0` on a grouping key. A later window gets a record with the key `'x'`. The job consumes it, and fails
when the window fires, with only "cannot cast 'x' to INT". A job that always had the condition names the offset and the skip entry. `TRY_CAST` repairs the job.

**Promise.** The error names the table, the partition, the offset and the option that gets past the cause (IN1, IN2).

**Cause.** `StateAdopter::Adopt` keeps a condition that can fail above the aggregate permanently, so no record is checked before a checkpoint covers it.
The error for a group names neither its query nor the repair.

**Fix.** A hoisted key condition that can fail is also a check of the aggregate's input, which drops no row and is part of no fingerprint. It costs one evaluation per row.
The first attempt left the check in the Calc of the condition. Over a union or beside an argument that can fail, that gave the aggregate its own input stream, and 6 of 18
edits of shared aggregates were refused. The check now has its own Calc, and is planned after the aggregates are grouped.

**Test.** `test_a_later_record_that_fails_a_key_condition_can_be_skipped` in `tests/integration/job_changes/test_edit_side_effects.py`. The control always has the condition.
Its other case failed before the fix. `test_a_key_condition_that_can_fail_splits_no_shared_operator` covers the failed attempt.
