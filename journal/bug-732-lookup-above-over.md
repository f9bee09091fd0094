# Bug 732: a lookup above OVER is NULL where Flink has stored -1

Found by the Flink fuzzer (`--updates`, seed 1799561478067). The form is refused.

**How it showed.** A subquery over an OVER aggregate selects `MAP['a', 1][tag]`, and the query above filters its rows and uses that value as an operand. For a missing key Flink computes with -1, and Lockstep with NULL.
Variants that ran on Flink showed the same in the filter itself, below a union, and beside a ROW_NUMBER, also with QUALIFY.

**Cause.** Flink merges the subquery into the SELECT with OVER, and so computes the lookup below that operator, where a NOT NULL column stores the placeholder. Lockstep first moves the filter below the subquery's
select list, which then merges with the outer one, so the refusal of a stored lookup never saw it.

**Fix.** `FindLookupsAboveOver` finds those lookups in the bound query, and refuses one that is left after pruning. The rewrite is the usual cast of the collection. A first version used `RequiredColumnTracer`, which cannot
stop at a projection, and so missed the select list of a QUALIFY.

**Cost.** Such a query is refused even if its data never miss an element.

**Test.** The refused cases `lookup_above_over_*`, `lookup_beside_row_number` and `lookup_with_qualify`. The cases `lookup_*_with_cast` are the rewrites, and `lookup_above_over_unused` and `lookup_above_filter_of_over` stay accepted.
