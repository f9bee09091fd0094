# Bug 581: a query over an unbounded `datagen` table and a file read nothing for 16,384 rows

**Found by** the tester of the connectors. At 500 rows per second, a temporal join's first row took 33 s.

**Cause.** Between its rows, the reader reported `kPending`, which means that records may be unread. The outlier rule therefore waited for its whole lookahead.

**Fix.** It reports `kCaughtUp` to the engine, as the Vireo generator does. Reporting that to every caller ended a bare SELECT after one row, since the reference stops there.

**Test.** The test of a join with a file in `test_datagen_source.py`, which was an expected failure.
