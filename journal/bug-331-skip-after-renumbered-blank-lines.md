# Bug 331: after a second edit, the suggested skip entry hides a valid CSV record

Found by the tester of the fixes to edits and upgrades. It is a regression of cbdebf70, the fix of bug 166. Commit 6cdd2df does not have it.

**How it showed.** A job has read part of a CSV file with blank lines. An edit leaves it one used column, so later blank lines get offsets. Before its
first checkpoint, it fails on a malformed record and suggests `input.csv:211383`. With that entry and a revert or any further edit, it fails on the same
record and suggests `input.csv:149999`. With both entries it finishes, and a valid record is missing. It counts as skipped.

**Promise.** With the option that the error names, the job resumes (IN1, IN2), and the earlier SQL resumes with nothing lost (ED11).

**Cause.** Another edit starts from the manifest before the change, whose descriptor does not count blank lines. `FileSource::UpdateUnreadRecords` then
takes the entry for one of that earlier numbering.

**Fix.** The descriptors of files outlast an edit that saved no checkpoint (`KeepRecordNumbering`), so a suggested offset keeps its meaning. They are restored only if the
table has exactly the checkpoint's skip entries, which are of the earlier numbering. It costs nothing. A job without any checkpoint still lists and numbers its files again.

**Test.** `test_a_suggested_skip_hides_no_valid_record_after_another_edit` in `tests/integration/job_changes/test_edit_side_effects.py`. The control adds only the entry.
The two cases with another edit failed before the fix.

The fix of bug 351 replaces this one: an entry names its numbering.
