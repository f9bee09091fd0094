# Bug 319: `reference --store` omits a row that was written before its record was skipped

Found by the tester of the fixes to the operator's tools. It is the rest of bug 104. Commits 256570b and 6cdd2df have it.

**How it showed.** A stateless query writes a record, which `scan.skip.records` then skips for a window query. `verify` accepts the row, but `reference --store` lacks it.

**Promise.** `reference --store` reproduces a job's rows, as `verify` does (VA5).

**Cause.** Only `VerifyJob` calls `FindEffectiveSkips`.

**Fix.** `reference --store` runs one pass for each group of queries with the same effective skips.

**Cost.** After such a skip the input is read once per group, and the report's input counts are those of the largest pass.

**Test.** `test_reference_reproduces_a_stateless_query_after_a_skip` in `tests/integration/cutover/test_handover_verdicts.py`.
It failed before the fix.
