# Bug 39: after a downgrade, a file sink accepted an outdated copy

**Found by** the tester of the operator's tools.

**Symptom.** After an upgrade and the way back to 0.1.0, which then published, the outdated store was accepted and repeated 9 of 10 windows.

**Cause.** The claim looked at part files only while the path had no commit log. The upgrade had created one, and 0.1.0 does not extend it.

**Fix.** Each claim lists the job's part files after the log's last checkpoint, and logs the newest on branch 0. The append is conditional, so
files of a concurrent writer, whose entry comes first, are not mistaken for those.

**Cost.** One listing for each claim.

**Test.** `test_files_of_a_release_without_a_commit_log_exclude_an_older_copy` in `tests/integration/file_sinks/test_file_publication.py`.
