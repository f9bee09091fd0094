# Bug 660: a branch of a stateless union moves to another table of its topic unchecked (partly open)

Found by the second tester of the fixes of timing and starts. It is the rest of bug 537.

**How it showed.** An edit made the second branch of a union read the first one's table, which was 4 records ahead. 2 of 14 ids were lost, without a gap.

**Cause.** `CheckMovedInputs` skipped a table that as many new queries read as removed ones had, however many branches read it.

**Fix.** A table that a replaced query has read, and that no new query of the sink reads, is always compared.

**Cost.** Removing such a branch looks the same as merging it into another, so it too is refused while the positions differ.

**Open.** Two INSERT statements that exchange their tables or are merged pass as edits of expressions, and a table that keeps a reader is not compared. The positions do not show which records a
filter has taken from which table. The tester also saw a successor lose rows by merging such a union into one query.
No fix of these forms was tried, for lack of time.

**Test.** `tests/integration/job_changes/test_moved_union_branch.py`; `exchanged_tables` is expected to fail.
