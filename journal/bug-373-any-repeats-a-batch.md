# Bug 373: The predecessor `any` repeats the last run of a recurring batch job

Found by the tester of upgrades and the operator's tools, by following the changelog. In 256570b each run continues the previous one without an option.

**How it showed.** An unchanged bounded job at `group-offsets` ran twice after the upgrade, and its third run failed with "have stopped at different offsets".
With `'scan.group-offsets.predecessor' = 'any'`, which the changelog names for such a job, it repeated every record of the second run without a warning.
Nothing is repeated if the option is set before the second run, or if the third names the second one's id.

**Promise.** A program of the earlier release keeps working with the changelog's upgrade step (ED1).

**Cause.** The second run is only a candidate, and `FetchCommittedOffsets` selects the owner for `any`. That is right after a trial, which leaves the same offsets,
so the error and the changelog have to say it.

**Test.** `test_a_recurring_job_that_sets_any_after_its_refusal_is_warned_of_repeated_records` in `tests/integration/test_operator_advice.py`.
