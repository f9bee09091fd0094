# Bug 708: a record with a wrong year refuses a run that cannot emit its window

Found by the tester of the fixes of starts and operators.

**How it showed.** One old record of 2098 refused every run with `lockstep.window-end.after` and `until` in 2024.

**Cause.** The required event times had only a lower bound.

**Fix.** `FindMaxRequiredEventTime` adds the upper one, from `until` and the queries' lookahead, for the admission and `verify`. There is none below a deduplication by arrival, where a future record suppresses a required one.
If most rows of a block near the start exceed it, they are no outliers: the start is after the last window, and is refused at once as before. An edit that raises `until` searches for the times that it adds.

**Cost.** That edit reads the records before the start again.

**Tests.** `test_an_outlier_after_the_last_window_is_not_required` and the two that follow it in `test_cutover_lookback.py`.
