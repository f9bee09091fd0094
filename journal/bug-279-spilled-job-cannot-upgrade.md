# Bug 279: a spilled job of 0.2.0 cannot resume if the upgrade replaces one of its queries

Found by the tester of upgrades and connectors. Commit 6cdd2df has it; 256570b resumes its own store.

**How it showed.** Two session queries share an operator and have spilled, and a third has a cast to TIME(3) below its aggregate. Release
0.2.0 stops with status 0. The unchanged job is refused, because the third query has changed. With `--allow-changes`, or without that query,
it is refused with "resume the job unchanged and stop it first". Generated jobs showed it for 0.1.0 too. Without spilling the upgrade
succeeds, and so it does after a further run of 0.2.0 with a large memory limit.

**Promise.** Checkpoints of both releases open in every later one (ED2), and such a query resumes with `--allow-changes` (CHANGELOG.md).

**Cause.** `CheckInputIsUnchanged` requires a stop that processes the shared input log. Only this release makes such a stop, and it cannot
plan the earlier query.

**Test.** `test_a_query_that_the_upgrade_replaces_does_not_block_the_others` in `tests/integration/test_upgrade_limits.py`.
