# Bug 85: An idle table stalls a window join of aggregates

Found by the tester of the known limitations. It is open. The job loses no record, and emits the windows when the table resumes.

## Cause

In append order, an idle table follows other tables only at its first stateful operator. Flink passes the idle status on: its join fires
without the idle aggregate, and later drops that aggregate's open windows as late.

## Designs

| Design | Outcome |
|---|---|
| The idle scan follows all tables of its query | Rejected. The aggregate fires early and its rows match, where Flink's are padded. An aggregate that another query shares would lose records, as in bug 138. |
| The runtime raises the watermark of the join's input | Not built. Every shard would need the skipped intervals, outside any operator's state. |
| An operator between the aggregate and the join | Built in commit 88341b46, and undone. |

## The attempt

At each window join above it, the scan of an idle table gets a further watermark, which follows the join's active tables. `IdleJoinInputOperator` receives both
watermarks, keeps the intervals in which the second was ahead, skips them in its output watermark, and drops the rows that fire in them. A serial subtree and the
reference raise the watermark of the join's input directly.

The rule applies only from a `release_joins` override on, which a job records when such a table first becomes idle. So stored jobs replay as they ran. The engine adds
the operator at the start of an attempt, if the table has an idle timeout or has released joins before. Plans and state identities do not change.

The first version also covered a union of two tables' aggregates. It differed from the reference in 31 of 40 generated jobs: the active table's rows fire before the
union's watermark, so their fire time does not tell whether they are late. Such joins are now left out, and 100 of 100 jobs agreed.

It did not cover joins of sessions, interval and temporal joins of results, or watermark order. With an idle timeout, the results that entered the join passed one instance.

## Why it was undone

A bounded backfill with the live job's overrides gave other rows than that job ([bug 321](bug-321-backfill-of-an-idle-join.md)), which is worse than a delay.
Another attempt must keep an idle table from ending before the other tables of its joins, in the engine and in the reference.

## Tests

The open case `append_order_idle_window_join` is recorded from Flink. It and the idle cases of `test_idle_table_does_not_stall_a_window_join_of_aggregates` are expected to fail.
