# Bug 615: a successor starts a table at the end of another table of its topic

Found by the tester of the operator's tools.

**How it showed.** Two queries of a recurring bounded job read one topic up to different ends, one through an `OPTIONS` hint that changed in each run. In the second run both started at the later end,
so 30 of 170 records were in no sink. A renamed table did the same.

**Cause.** Tables were paired by name, and otherwise with the first one of their location. The name of a hinted table has a hash of the hint.

**Fix.** `cluster/handover/predecessor_positions.cpp` pairs each topic by the sinks of the queries, then by the table's name, then by its location. If the best matches have ended at different
offsets, the successor is refused. It costs nothing else.

**Test.** `test_each_query_continues_at_the_end_of_its_own_table` in `tests/integration/successors/test_successor_starts.py`.
