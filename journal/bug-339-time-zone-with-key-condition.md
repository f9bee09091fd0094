# Bug 339: a new time zone together with a key condition splits a group

Found by the tester of the fixes to edits and upgrades. It is the rest of bug 275. Commit 6cdd2df has it, also without the condition.

**How it showed.** A window groups by a TIMESTAMP column from Kafka's `timestamp`. A change from UTC to Europe/Paris is refused. If the same edit adds
`HAVING k <> 'x'`, it keeps the state, and a group of 9 records is committed as 4 and 5.

**Promise.** A zone that shifts such a column of a query that keeps its state is refused (`docs/changing-jobs.md`, ED8).

**Cause.** `CheckSourceTimesAreKept` takes only an equal state fingerprint for kept state. `AdoptStates` runs later and keeps more.

**Fix.** The check runs after `AdoptStates`, and covers every query that keeps a state, also through a repair. Such an edit is now refused.

**Test.** `test_a_time_zone_change_splits_no_group_by_a_metadata_column` in `tests/integration/job_changes/test_edit_side_effects.py`.
Its case with the condition failed before the fix.
