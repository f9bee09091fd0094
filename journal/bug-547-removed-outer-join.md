# Bug 547: an outer join is run where Flink removes it

Found by the tester of SQL and by the tester of the open reports.

**How it showed.** A LEFT window join whose right input nobody reads dropped a late row that Flink kept.

**Cause.** Calcite removes such a join if the unread input is unique in the join's keys, or if only DISTINCT aggregates follow. The second rule also removes interval and temporal joins.

**Fix.** `FindRemovableJoins` refuses both forms, unless an output [provably depends](bug-481-ttl-join-columns.md) on the padded input. Uniqueness follows `FlinkRelMdColumnUniqueness`: a deduplication and a table with a watermark have no unique key at that stage.

Removing the join was rejected. In 37 probes, Flink's choice also depended on whether an argument was computed or had a FILTER, and on a further join. The removal would also orphan the state of a stored query. Such a join has no purpose in the query, so the refusal covers
these variants too. `WHERE r.k IS NULL OR r.k = l.k` keeps the join in Flink, and keeps the join's state in Lockstep.

**Test.** The refused cases `removed_left_window_join_*`, `unused_left_join_late_row` and `distinct_above_left_join_late_row`, the case `removed_left_window_join_rewritten`, `RefusalRules.UnusedOuterJoin` and `test_stored_rewrites.py`.
