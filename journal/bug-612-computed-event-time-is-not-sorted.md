# Bug 612: a `jdbc` source's order makes punctual rows late

The tester of the connectors declared a WATERMARK on `COALESCE(corrected_at, created_at)`, and a window counted 505 of Flink's 1,000 rows; `verify` passed. The server sorted the copy by the columns that the event time reads,
which is its order only for a monotonic expression.

Translating the expression for the server would cover only some functions. The leader instead evaluates it for each row, and sorts the copy with `RecordSorter`, which moved to `common`. The server's order breaks ties, so
a monotonic expression gives the same copy as before.

The cost, only for a computed event time, is one more decoding of each row, and temporary files of the table's size. A stored copy keeps its order. Test: `test_jdbc_computed_event_time.py`.
