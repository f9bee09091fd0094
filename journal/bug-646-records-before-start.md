# Bug 646: a malformed record before a job's start blocks edits

Found by the tester of the fixes of starts.

**How it showed.** A job had started after a record that was not JSON. Every added or replaced window query over that table was refused until the partition had 1,024 rows.

**Cause.** The fix of bug 538 refused any table whose earlier records gave no bound, also one that the job reads.

**Fix.** The rows that the job has read from such a table then decide alone, as before that fix. A table without rows is still refused. Passing over single records was not built: the decoder stops
at the first malformed one, and a search by offset would take a session for each.

**Cost.** If such a table has so far read only stragglers, the first window of a new query can still lack records from before its start.

**Test.** `tests/integration/job_changes/test_records_before_start.py`.
