# Bug 307: The average of a BIGINT grouping key overflows, where Flink outputs the key

Found by the Flink fuzzer (seed 9100001152). It is open.

With `SELECT AVG(n) ... GROUP BY n ... HAVING COUNT(*) > 1`, Flink replaces the average by the key. Lockstep divides a sum that has wrapped.

`DependsOnForm` assumes that all forms of a BIGINT average agree, so `CombineAggregateForms` takes the first where it cannot predict Flink's choice.

An agreement check with the key was tried. It stopped the job at that row, but changed the plans of 23 of the recorded jobs, which would no longer resume unchanged, whether or not their sums
overflow. It was removed. A check that is no part of the plan's identity would have to survive from `CombineAggregateForms` to the operators.

The case `average_of_key_under_having` in `tests/open_bug_cases` shows it.
