# Bug 662: a query that is added with a nested sink writes behind the outer marker

Found by the second tester of the fixes of timing and starts. It is the rest of bug 619.

**How it showed.** The marker of `output/totals` was at second 43. An added query then wrote the windows 0 to 30 to `output/totals/region=eu`, without a gap.

**Cause.** `FindMarkerBound` in `job_change/query_change.cpp` considers only sinks with the same destination. Only `CompletenessTracker` relates nested ones.

**Fix.** The spec records, for each file sink, the hashes of the directories whose markers cover it, and a removed query keeps them (`job_change/sink_directories.h`). An edit uses that relation in both directions.
A new or moved query starts after every marker that covers its sink, also that of a removed sink. And the gap of a removed nested sink goes to the enclosing ones, whose marker used to pass its discarded windows.

**Cost.** The removal of a nested stateful query needs an acknowledgement in the enclosing sink. A sink that release 0.4.0 had removed, or that the upgrade itself removes, has no hashes.

**Test.** `tests/integration/completeness/test_added_nested_sink.py`.
