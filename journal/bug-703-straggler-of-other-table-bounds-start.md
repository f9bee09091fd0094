# Bug 703: one straggler that another table has read bounds a partition's expired records

Found by the tester of the fixes of starts and operators. It is the rest of [bug 538](bug-538-partial-window-over-late-table.md).

**How it showed.** A table at `latest-offset` had read one straggler when all records expired. A query over a copy of it was accepted, and committed a window with 3 of 10 records.

**Cause.** Any table with an earlier start and one row counted as having read the expired records.

**Fix.** That table must have started at the beginning of the log, or have read the 16 rows that every other bound needs.

**Cost.** Otherwise the edit needs `scan.history.trust-start`, as it does over the first table.

**Test.** `test_stragglers_do_not_bound_the_records_before_a_late_start`.
