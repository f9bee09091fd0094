# Bug 520: a partition is out of window order at a skipped hour

Found by the tester of SQL.

**How it showed.** On three nodes, 3,966 of 42,503 rows followed a later window, by up to 20 minutes.

**Cause.** The output is merged by fire time, which is equal for all windows that end in the skipped hour.

**Fix.** The results of windows in a local time zone carry their end to the sink, where it precedes the epoch in `OutputKey`. Distinct ranks were
not an option: a rank above the fire time would hold a row behind the completeness marker, and one below would release it before other shards have fired. The format of
sorted runs is unchanged.

**Cost.** One more column between the last operator and the sink, outside UTC only.

**Test.** `test_windows_of_a_skipped_hour_ascend_by_their_end` in `tests/integration/kafka_sinks/test_window_order.py`.
