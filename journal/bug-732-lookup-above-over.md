# Bug 732: a lookup above OVER is NULL where Flink has stored -1

Found by the Flink fuzzer (`--updates`, seed 1799561478067). It is open, and no fix was attempted for lack of time.

**How it shows.** A subquery over an OVER aggregate selects `MAP['a', 1][tag]`, and the query above filters its rows and uses that value as an operand. For a missing key Flink computes with -1, and Lockstep with NULL.

**Cause.** Flink's printed plan merges the subquery into the SELECT with OVER, and so computes the lookup below that operator, where a NOT NULL column stores the placeholder. Without the filter Lockstep
refuses the query. With it, the refusal misses the form.

**Test.** The case `lookup_above_over_with_filter`, an expected failure.
