# Bug 351: After a reverted edit, a suggested skip hides a valid record

Found by the second tester of the fixes to SQL and edits. It is a regression of 1c2b911e, the fix of bug 331. Neither 256570b nor 6cdd2df has it.

**How it showed.** A job that reads two columns of a CSV file with a blank line fails, and suggests `input.csv:149999`. An edit to one column fails too, before a checkpoint.
The original SQL with that entry then skips a valid record, and suggests another entry. With both, the valid row is missing.

**Promise.** The suggested entry of `scan.skip.records` skips the record that failed.

**Cause.** `KeepRecordNumbering` keeps the numbering of the reverted edit, in which the blank line has an offset. An entry does not identify its numbering.

**Test.** `test_a_suggested_skip_hides_no_valid_record_after_a_reverted_edit` in `tests/integration/test_reverted_edits.py`.
The case `a` failed before the fix. The case `b` shows what remains.

**Fix, in part.** A further edit takes, for each renumbered file, the numbering under which the job has run with the file's entries: that of the checkpoint,
or else that of the previous edit. Any other entries may be of either numbering, so the edit is refused before it changes anything. The user runs it with the
previous entries, and adds the one that the job then suggests. That costs one more failed run, also for a file without blank lines. The sequence of bug 331 is
refused too, as the store cannot tell it from this one. Its test now follows the remedy, and expects the same rows.

**What remains.** An entry that was suggested under one numbering, and is first added in a run after the one that changed the numbering, still skips another record.
Refusing to renumber the files of a failed job would also refuse the edit that repairs it. Renumbering only after the failed record would lose the rows of the blank lines
before it. A complete fix needs an entry that names its numbering, which is new syntax. None of these three was built.
