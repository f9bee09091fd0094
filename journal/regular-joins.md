# Regular joins

## Problem

A join without a window or an interval was refused, even with a file of two rows. That blocked Nexmark's q3, q7 and q20, and 13 of 56 public jobs.

## What Flink does

Each side maps a key to a map from row to count. A TTL belongs to that entry, so an identical row renews all its predecessors. If the planner knows a unique key, the side keeps only the last row of each value.
Both facts make rows depend on the optimizer: the first on the columns that it prunes, the second on the keys that it derives. The doubtful forms are refused (`regular_join_refusals.cpp`).

## Design

| Question | Options | Choice |
|---|---|---|
| Operator | An interval join with infinite bounds; or a new one | A new one. Without a TTL the result is a multiset that no order changes, so it needs no ordered input, timers or resolver. |
| Mutable table | Columns, as the interval join has; or the encoded entries of a run | Entries. The table and the runs then give matches in one form, and a snapshot is a flush. Not measured against columns. |
| Renewal in immutable runs | Replace the entry, and resolve versions at each probe; or add one | A duplicate adds an entry that becomes visible when its predecessors expire, with their count. A probe only tests a range of clocks. The count has its own runs, keyed by the whole row, so that a hot key is not scanned. |
| The TTL's clock | A serial operator; or a chain's timeline | The timeline. Rows with equal clocks commute. |
| Many matches | Emit in `Process`; or keep rows pending | Pending, after 4 results per input row. 16 million results of 4,000 rows stay within the tests' memory limit. |

A timeline has only its root's clock, and a regular join's rows have no rank. So a join with a TTL above another regular join runs in one reference instance.

## Wrong guesses

- The first 120 native fuzz jobs equalled the reference, but tested no TTL: filter pushdown rebuilt the join and dropped its hint for both engines. The first four Flink jobs all differed.
- The oracle stamped rows before the first watermark with the least integer. Its clock now counts from the first finite watermark, as the contract says.
- 3 of 81 simulated jobs had rows that were "due" behind their marker. The reference fires a leading input's windows by that input's own watermark, and the engine by the cut. The marker's promise held, and
  the definition of a due row was too wide. A regular join's row now counts as due only once the operators below it have been passed too. So `verify` of a running job requires fewer rows while one windowed input leads.

## Forms that the fuzzer did not draw

114 further queries were written, most against the two facts above, and the accepted ones were run on Flink and on both engines. The engines agreed in all. Flink differed in these, which are now refused, since the model of its optimizer is frozen:

| Bug | Cause | Forms |
|---|---|---|
| 463 | Flink derives a unique key that can repeat | A window Top-N, whose key lacks the window (390 rows in Flink, 582 here). A lossy cast that Flink could apply implicitly, such as `CAST(TUMBLE_START(...) AS DATE)` (228 and 300) or a DECIMAL with a smaller scale. |
| 464 | With a TTL, Flink keeps other columns | The first column of an unread side (939 and 3,193). All columns below `COUNT(*)` alone. The argument of an unused aggregate. No column of an unreachable CASE branch, or of a comparison with the other side's constant; only the fuzzer found that one, at seed 77310662. |

Window table function aggregates, window deduplication, casts to `VARCHAR(n)`, and a view that two sinks share gave equal rows.
`row_num <= 2 AND ABS(row_num) = 1` was the first rewrite for a window Top-1, but Flink plans it as an updating query.

The refusals of bug 464 list forms, and so cannot be complete. Any difference in the stored columns shows only where rows are identical in the narrower set, so a side that keeps a unique column in both engines is safe.

1,500 fuzz jobs from seed 77310000 had one other difference, at 77310846. The generator drew an outer interval join of a table with itself below the regular join. Flink's extra row is the one that results if a late record reaches
the right input first, an order that Flink leaves open. That was computed from the input, and not confirmed by a run of the interval join alone.
