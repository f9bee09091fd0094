# Bug 85: An idle table stalls a window join of aggregates

Found by the tester of the known limitations. It was first filed as a delay, but the final rows differ too: in the recorded case, 25 of Flink's 101 rows were missing and 30 others appeared.

## Cause

In append order, an idle table follows other tables only at its first stateful operator. Flink passes the idle status on: its join fires
without the idle aggregate, and later drops that aggregate's open windows as late.

## Designs

| Design | Outcome |
|---|---|
| The idle scan follows all tables of its query | Rejected. The aggregate fires early and its rows match, where Flink's are padded. An aggregate that another query shares would lose records, as in bug 138. |
| The runtime raises the watermark of the join's input | Not built. Every shard would need the skipped intervals, outside any operator's state. |
| An operator between the aggregate and the join | Built in commit 88341b46, and undone. |

## The first attempt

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

## The fix: one floor for each operator

The first attempt gave each scan one more watermark for each join above it. That cannot express a delay (an interval join below the
operator), nor an active input that is ahead of its tables, and it needed a rule for each shape of plan.

Flink's rule is simpler (`CombinedWatermarkStatus`, checked in the 2.2.0 jar): an operator takes the least watermark of its active inputs, or the greatest if all are
idle, and never goes back. So each operator gets one number, its *floor*, and its watermark is the greater of the floor and the least input.
`WatermarkTree` holds these for a subtree. It is a function of the tables' step ends, so `StepMerger` computes it on every node and reports a
floor's changes among those of the scans. The reference applies the rule in `OperatorTree`, without that class.

| Consumer | How the floor takes effect |
|---|---|
| A serial subtree | It raises the input traces of that stage. This covers interval and temporal joins, sessions, OVER and deduplication. |
| A sharded window join or aggregate | `IdleInputOperator` precedes each input that can be skipped. It remembers the floor at which the producer reached each watermark, and reads a row's fire time from its sort key, so unions need no special case. |
| Rows of a table | The source stamps them with the raised watermark. |

Options that were thought through and not built:

| Option | Why not |
|---|---|
| Run every such query as a serial subtree | A job-wide idle timeout is common, the subtree has one instance, and adding a timeout would change the state's layout. |
| Stamp the rows with the floor, and let the consumer drop them | A reference operator and a native HOP advance to a row's watermark, and would fire while the other input's rows are in flight. |
| The same for HOP only, with a second stage that holds such rows | The combiner and the exchange reorder them again. HOP and CUMULATE directly over a union of window results are refused with an idle timeout instead. |
| An override that keeps the old rule, instead of one that starts the new | Files of overrides that 0.3.0 exported would replay to other rows. |

The cost is that a skippable input's rows pass one instance. It was not measured. Derived rows that carry their watermark would remove it.

**Bug 321 again, and a wrong guess.** Deferring only the idle table's end, as that entry proposes, still failed its test. A bounded *active* table goes from its
last-but-one watermark straight to the end, and an ended input raises no floor, so the backfill lacked the job's last raise. The export now defers the end of every unbounded table.
`reference --store --end-input` does not use the export.

## Checks

`tools.fuzz --idle-tables` draws chains of joins, unions, windows, OVER and deduplication over three tables that become idle.

| Link | Result |
|---|---|
| Native against the reference, with 388 kills, spilling and mixed plans | No difference in 1,200 jobs, with 25,025 late results |
| The reference against Flink, all shapes | 33 of 60 jobs differed. 28 had a union, and the other 5 a window join of sessions, which differs without idleness too (bug 421). |
| The same without unions and joins of sessions | 7 of 120 differed. Six have a join of two tables' own rows, which this change leaves alone; the seventh (seed 79) has a table beside an interval join. |
| The simulator, with live input | 2 of 100 jobs differed while the job itself recorded the deferred end, probably because simulated topics do end. Since the export adds it, none of 1,000, with those seeds among them. |

A union differs also between plain tables, as it did before. Flink's `StatusWatermarkValve` leaves a channel out until it has caught up after its idleness, whereas Lockstep
waits for it and keeps its records. A join of two idle tables' own rows does not take the greater watermark, which probably explains the six. Both only delay a watermark, and
the manual lists them. The six were not traced to a row.

In the seventh, and in 1 of 80 further jobs, the idle table followed the other tables' watermark without the interval join's delay, and so lost more rows than in Flink.
A scan that its operator skips now stops following, and those 80 jobs agree.

One run was first misread as clean: the script that grouped differences by shape matched only "rows differ", and all jobs had failed on an unknown option.

## Tests

The case `append_order_idle_window_join`, `test_idle_tables.py`, `test_idle_join_backfill.py`, and the two fuzzer runs with `--idle-tables`.

## The remainder: two idle tables below a further join

The tester who traced the fuzzers' differences found that two documented rules together lose punctual results. An operator over two idle tables did not advance, and the join above it
left it out. So the join passed the windows between the two tables' watermarks, and dropped their results later. Flink takes the greatest watermark before it passes the idle status on.

The scans of tables that are all idle now follow the greatest of their watermarks. That makes no punctual record late, because the tables are merged in order. It applies
from a `follow_idle_tables` override on, which a table gets when it first becomes idle, so stored jobs and exported files replay as they ran. The cost is one override for each such table.

Applying the rule only below a skipping operator would have made a union's rows depend on the job's other queries. Applying it everywhere also gives Flink's rows for two of the five forms that kept more rows.

Three forms stay open by choice, with expected failures in `test_known_bug_cases.py`. Flink's rows would drop punctual records there: the retries of a reactivated branch of a union, and all
later records of an idle table once the active inputs of its union or join have ended.

With `--idle-tables`, 80 generated jobs agree between the engines, and 60 between the reference and Flink, now with joins of two tables' own rows.

The tests are `test_idle_union_emits_its_due_windows_before_a_join_skips_it`, and the cases `append_order_idle_union_below_join`, `append_order_idle_join_below_join`,
`append_order_idle_union_all_idle` and `append_order_idle_join_all_idle`.
