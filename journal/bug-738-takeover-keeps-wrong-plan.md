# Bug 738: a takeover continues a stored plan of 0.4.0 that `submit` refuses

Found by the tester of the fixes of upgrades and verdicts. It is the rest of [the refusal of stored queries](stored-refused-queries.md).

**How it showed.** New nodes took over a running job with `WHERE window_end IS NOT NULL AND id <> 104` over sessions. It committed the counts [2, 2] instead of [1, 1, 2], without a warning.

**Cause.** The takeover checked only the refusals of the SQL. Those that compare the stored plan with the compiled one were added only by an admission.

**Fix.** The takeover gives the compiled plan the table ids of the stored one, and runs the admission's `KeepUnchangedPlans` on both. That needs no connector.

**Cost.** Such a job fails at the takeover until it is rewritten or has `lockstep.upgrade.keep-refused-queries`.

**Test.** `test_replaced_plan_at_takeover.py`.
