# Bug 231: a rolling sink does not notice a missing pending file

Found by the tester of the sinks' fixes. Commits 256570b and 897b4eb have it.

**How it showed.** One of two files under `_pending/` was deleted five checkpoints after it was written. A stop rolled the other, and exited with 0.
Without the deletion both rows were published.

**Promise.** A pending file that is missing fails the job (`docs/stores.md`, Rolling).

**Cause.** `FileRoller::CollectPendingFiles` takes a roll's inputs from a listing, and nothing records which files were written. Only a file that
disappears between the roll's log entry and its read is noticed.

**Test.** `test_a_missing_pending_file_fails_the_job` in `tests/integration/file_sinks/test_lost_sink_files.py`.

**Fix.** After each pending file, its publisher creates a record under `_lockstep/unrolled/`. The leader compares the records with the listing before it plans a
roll or raises the marker, and fails the job for a missing file. That costs two more requests for each pending file, and a listing for each checkpoint.
Files of 0.2.0 have no record. The test passes now.
