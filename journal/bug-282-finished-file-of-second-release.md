# Bug 282: an edit of a file that 0.2.0 had finished is never noticed

Found by the tester of upgrades and connectors. It is the rest of bug 127. Commits 256570b and 6cdd2df have it.

**How it showed.** Release 0.2.0 reads one of two files to its end. This release resumes the job and saves checkpoints. A digit in the
finished file is then changed, and the next resume succeeds. It fails if this release read the file, or if the edit is in the unfinished
one. No committed row changes.

**Promise.** The job fails if content before the checkpoint differs on resume (`docs/files.md`, Changing a file). The journal of bug 127
excepts only edits before the first resume with this release.

**Cause.** Only a reader adds the prefix checksum to a token of 0.2.0, and a finished file is not read again.

**Fix.** The first resume reads each file that 0.2.0 has finished once more, up to its last record, and saves the resulting token with its checksum.

**Test.** `test_an_edit_of_a_finished_file_fails_a_later_resume` in `tests/integration/upgrades/test_upgrade_limits.py`.
It fails at 6cdd2df.
