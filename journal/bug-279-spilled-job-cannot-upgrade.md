# Bug 279: a spilled job of 0.2.0 cannot resume if the upgrade replaces one of its queries

Found by the tester of upgrades and connectors. Commit 6cdd2df has it; 256570b resumes its own store.

**How it showed.** Two session queries share an operator and have spilled, and a third has a cast to TIME(3) below its aggregate. Release
0.2.0 stops with status 0. The unchanged job is refused, because the third query has changed. With `--allow-changes`, or without that query,
it is refused with "resume the job unchanged and stop it first". Generated jobs showed it for 0.1.0 too. Without spilling the upgrade
succeeds, and so it does after a further run of 0.2.0 with a large memory limit.

**Promise.** Checkpoints of both releases open in every later one (ED2), and such a query resumes with `--allow-changes` (CHANGELOG.md).

**Cause.** `CheckInputIsUnchanged` requires a stop that processes the shared input log. Only this release makes such a stop, and it cannot
plan the earlier query.

**Fix.** The check was wider than its reason. With the same members, an operator's input columns depend on other operators only if a member's filter can equal a
computed BOOLEAN key or argument. Any other operator may now keep its log while the rest of the job changes, which also accepts more edits after a kill.
If the upgrade changes a member of the spilled operator itself, or the job is of 0.1.0, the layout of the log is unknown. That refusal remains, and now names the further
run of the earlier release.

**Test.** `test_a_query_that_the_upgrade_replaces_does_not_block_the_others` in `tests/integration/upgrades/test_upgrade_limits.py`.
Its spilled case fails at 6cdd2df.
A marked test in `test_remaining_edit_limits.py` shows the refusal for a member of the spilled operator.

**Considered for the rest, not built.** The log's columns follow the members' order, and members share equal expressions. A replaced member's expressions are not in the
checkpoint, so equal column types prove nothing: `(a, b)` and `(b, a)` would silently swap a kept member's arguments. Only members before the first replaced one, without filters,
have known columns. Converting the log for that case alone would leave the refusal for all others, and would risk wrong sums where there is now a remedy that keeps the state.

**A stated limit.** The refusal now also names a new job for all queries of the operator, which needs no earlier binary. A test of that replaces the marked one. The other remedy had no
test: the store `reloaded-session-cast` was recorded with release 0.2.0 by following it.
