# Bug 625: removing an idle timeout discards the results that wait for a lagging table

Found by the tester of the operator's tools.

## How it showed

A window join of two topics' aggregates had an idle timeout that never fired, and one topic was 60 s ahead. After a resume without the timeout, 6 of 12 windows were missing.

## Cause

A timeout adds an operator before each input that can be skipped ([bug 85](bug-085-idle-table-stalls-join.md)), and the leading table's results wait in it. Without the timeout, the plan kept
that operator only if the table had been idle. The restore dropped the shard that no operator claimed.

## Fix

At each submission, `KeepIdleInputState` plans the job as if every topic had a timeout, and looks for the states of those operators in the checkpoint. Their tables get `stays_skippable`, so every
later plan has the operators. A flag that the running job sets would have been shorter, but the checkpoints of release 0.4.0 lack it.

## Cost

Those results still pass one thread after the timeout is removed. The submission of a job with such a join and no timeout reads the part indexes once more.

## Test

`test_a_removed_idle_timeout_keeps_the_results_of_the_leading_table` in `test_edits_with_lagging_table.py`.
