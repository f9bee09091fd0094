# Bug 551: a GROUP BY over a supposedly unique key is run where Flink removes it

Found by the tester of SQL.

**How it showed.** SUM by the repeated PRIMARY KEY of a file, or by a SESSION_START that a late row repeats, was the total in Lockstep and the last row's value in Flink.

**Cause.** `FlinkAggregateRemoveRule` replaces SUM, MIN and MAX by their arguments if the keys are unique by Flink's metadata. Only regular joins checked for keys that can repeat.

**Fix.** `FindRemovableAggregates` refuses such an aggregation, with the model of unique keys of [bug 547](bug-547-removed-outer-join.md). Flink's result is a wrong total, so it is not imitated. Keys that cannot repeat, such as those of a `jdbc` table or
of a window table function, are accepted.

Removing the PRIMARY KEY keeps the state. For a session, both rewrites change the aggregation, and so replace it.

**Test.** The refused cases `group_by_primary_key` and `group_by_session_start`, whose controls are the rewrites, and `test_stored_rewrites.py`.
