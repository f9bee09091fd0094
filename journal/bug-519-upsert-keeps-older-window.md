# Bug 519: an upsert keeps an older window

Found by the tester of SQL, and in three more forms by the tester of the leads.

**How it showed.** Up to 133,238 of 200,000 keys kept an older window for good, if the sink had a second INSERT or the clocks skipped an hour.

**Cause.** `DeterminesShard` assumed that a window aggregate is distributed by its GROUP BY keys. One over attached windows is also distributed by the
window's start, and COUNT(DISTINCT) is rewritten into such an aggregate. A key's windows thus came from different shards. The holding of ranks hid that only
for sinks whose rows one watermark fires.

**Fix.** The aggregate planner states that distribution in `CanDistributeByWindow`, and asserts it for each operator that it creates. Such an aggregate
gets the ordering operator unless the sink's key has the window's start. That includes an aggregate over attached sessions. The decision uses the logical plan
alone, because a job that is planned again for other partition counts must keep that operator's state.

**Cost.** One more exchange for the results of these queries.

**Test.** `test_a_key_ends_with_its_last_window_beside_another_insert` and `test_windows_of_a_skipped_hour_ascend_by_their_end` in
`tests/integration/kafka_sinks/test_window_order.py`.
