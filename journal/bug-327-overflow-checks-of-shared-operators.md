# Bug 327: A query that shares an operator loses its overflow checks

Found by the tester of the SQL fixes. It is a remainder of bug 249, and commit 6cdd2df gives the same rows.

**How it showed.** `x` is a NOT NULL DECIMAL cast that overflows. `SUM(IFNULL(x, 7.00))` fails the job as documented if it is the only or the first query. After a query
with `SUM(x)`, it silently omits the 7 that Flink adds. So it is with TUMBLE, SESSION, OVER, deduplication and interval joins.

**Promise.** Committed rows equal Flink's, and do not depend on the job's other queries (docs/equality.md).

**Cause.** No fingerprint covers `CalcNode::checks` or `omitted_fallback`, so both operators have one identity. `PhysicalPlanner::RegisterOperators` keeps only
the first one's inputs.

**Fix.** `ShareChecks` gives equal Calcs the union of their checks, so the job fails in any order of its queries.

**Test.** `overflow_below_shared_aggregate` in `test_undetermined_values.py` failed before. It replaces the case that expected Flink's value.
