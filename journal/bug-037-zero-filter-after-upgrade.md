# Bug 37: An unchanged job of 0.1.0 with a filter on a zero is refused

Found by the testers of the operator's tools and of the known issues, at commit 256570b.

## How it showed

A job with `SELECT -price ... WHERE price = 0`, or `WHERE price = 0 AND price < 5`, was refused as changed after the upgrade.
`--allow-changes` discarded its open windows.

## Cause

Version 1 signatures were computed from today's plan. Release 0.2.0 added `ReduceConstants`, and reworded a message that is a literal in plans.

## Fix

If a saved query has no match, the migration compiles the job again with the constants of 0.1.0. States are paired by position only if both
plans have the same operators, parameters, input types and state layouts. Values that 0.1.0 has already stored keep their -0.0.

## Test

`test_unchanged_job_resumes` in `tests/integration/upgrades/test_first_release_identity.py`. Its two cases with a filter fail without the fix.
