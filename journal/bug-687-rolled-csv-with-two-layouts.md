# Bug 687: a rolled CSV file has rows of two layouts

**Found by** the tester of the connectors, after a live edit of a rolling sink's column order and delimiter. An edit after a kill reproduces it.

**Cause.** Only a format with a file header needed a drained checkpoint for such an edit. CSV has none, but its rows do not name their fields either, and a roll concatenates them.

**Fix.** An edit of the columns or format options of a rolling CSV sink needs a drained checkpoint too, which rolls all files. A live edit drains by itself. A layout hash in the names of pending files was rejected:
the attempt after the edit publishes earlier rows again, and would give them the new name.

**Cost.** After a kill or a failure, the job must be resumed and stopped first. Two tables that are declared with different columns at one path still share rolled files.

**Test.** `tests/integration/job_changes/test_rolled_csv_edits.py`.
