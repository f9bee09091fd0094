# Bug 307: The average of a BIGINT grouping key overflows, where Flink outputs the key

Found by the Flink fuzzer (seed 9100001152).

With `SELECT AVG(n) ... GROUP BY n ... HAVING COUNT(*) > 1`, Flink replaces the average by the key. Lockstep divided a sum that had wrapped.

`DependsOnForm` assumes that all forms of a BIGINT average agree, so `CombineAggregateForms` takes the first where it does not predict Flink's choice, as under any filter.

## Fix

An agreement check in `CombineAggregateForms` was tried first. It changed the plans of 23 recorded jobs, whether or not their sums overflow, and was removed.

`MarkKeyAverages` now asks the cost model again, which is reliable unless the filter reads an aggregate of a key. `ReplaceKeyAverages` applies the answer after the plan's
identity is fixed, so no recorded job changes. It outputs the key where Flink does.

Cost: if Flink's choice is unknown, or another stateful operator follows, a wrapped sum fails the job. Of 17 queries run on Flink, 13 differed; now 13 are equal and 4 fail.

## Test

The cases `average_of_key_under_having` and `averages_of_grouping_keys`, and the `*key_average*` queries of `test_undetermined_values.py`, failed before.
