# Bug 662: a query that is added with a nested sink writes behind the outer marker (open)

Found by the second tester of the fixes of timing and starts. It is the rest of bug 619.

**How it showed.** The marker of `output/totals` was at second 43. An added query then wrote the windows 0 to 30 to `output/totals/region=eu`, without a gap.

**Cause.** `FindMarkerBound` in `job_change/query_change.cpp` considers only sinks with the same destination. Only `CompletenessTracker` relates nested ones.

**Fix.** None was tried, for lack of time. The bound must include the markers of enclosing directories.

**Test.** `tests/integration/completeness/test_added_nested_sink.py`, expected to fail.
