# Bug 373: The predecessor `any` repeats the last run of a recurring batch job

Found by the tester of upgrades and the operator's tools, by following the changelog. In 256570b each run continues the previous one without an option.

**How it showed.** An unchanged bounded job at `group-offsets` ran twice after the upgrade, and its third run failed with "have stopped at different offsets".
With `'scan.group-offsets.predecessor' = 'any'`, which the changelog names for such a job, it repeated every record of the second run without a warning.
Nothing is repeated if the option is set before the second run, or if the third names the second one's id.

**Promise.** A program of the earlier release keeps working with the changelog's upgrade step (ED1).

**Cause.** The second run is only a candidate, and `FetchCommittedOffsets` selects the owner for `any`. That is right after a trial, which leaves the same offsets.

**Fix.** An owner that sets `any` adds `*` to its metadata. Only then is a candidate, which lacks the option, no run of that job. Otherwise `any` is refused like a job without a
predecessor, and the error says to name the last run once.

**Rejected.** Letting an unchanged bounded job take the group. It cannot be told from a bounded trial, whose records the next job would skip (bug 36).

**Cost.** The first run with `any` after a real trial must name the owner. `test_a_recurring_job_reads_the_added_partition_that_only_a_trial_has_read` had this bug's history with the opposite
result, and now sets `any` in its first run too.

**Tests.** `test_a_recurring_job_that_sets_any_after_its_refusal_is_warned_of_repeated_records` in `tests/integration/commands/test_operator_advice.py`, and
`test_a_recurring_job_does_not_repeat_its_last_run_without_a_predecessor` in `tests/integration/consumer_groups/test_former_group_owners.py`. They fail with 652afa5.
