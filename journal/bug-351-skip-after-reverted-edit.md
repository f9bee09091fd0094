# Bug 351: After a reverted edit, a suggested skip hides a valid record

Found by the second tester of the fixes to SQL and edits. It is a regression of 1c2b911e, the fix of bug 331. Neither 256570b nor 6cdd2df has it.

**How it showed.** A job that reads two columns of a CSV file with a blank line fails, and suggests `input.csv:149999`. An edit to one column fails too, before a checkpoint.
The original SQL with that entry then skips a valid record, and suggests another entry. With both, the valid row is missing.

**Promise.** The suggested entry of `scan.skip.records` skips the record that failed.

**Cause.** `KeepRecordNumbering` keeps the numbering of the reverted edit, in which the blank line has an offset. An entry does not identify its numbering.

**Test.** `test_a_suggested_skip_hides_no_valid_record_after_a_reverted_edit` in `tests/integration/job_changes/test_reverted_edits.py`.
Its case `b` fails at 652afa5. `test_csv_skip_numbering.py` has each kind of suggestion, random entries in four numberings, and a changed entry of a consumed record.

**Failed attempts.** The fixes of bugs 331 and 365, and the first one of this bug, inferred an entry's numbering from the run in which it appeared, and refused where that was
unclear. No such rule is complete, since a user can add an entry any number of runs later. Refusing to renumber a failed job's files would refuse the edit that repairs it.
Renumbering only after the failed record would lose the rows of earlier blank lines.

**Fix.** The entry names its numbering. `a.csv:7` always has that of release 0.2.0. Where the used columns give blank lines offsets, errors suggest
`a.csv/blank-lines-from-5:7`. `ConvertSkips` turns an entry of another numbering into the job's, by counting the file's records in both. The reader, the check of consumed
offsets and the replay all use it. `KeepRecordNumbering` and the refusals for used columns are gone.

Suggesting plain entries only was not built: each failure and each later start would read the file again, and no entry could list a blank line.

**Cost.** A new form of the partition name. With an entry of another numbering, each reader of the file first reads it up to that entry.

**Not covered.** As in 0.2.0, a plain entry depends on `ignore-parse-errors` and on whether the table declares one column. Both are fixed once the job has a checkpoint, and
`CheckSkipsOfUnreadFiles` still refuses their change together with entries before that.

**A regression of the fix.** The tester of the fixes to edits and files measured 915 MiB for a plain range over 32 million records between blank lines: the converted entry had
one range for each record. A reader now keeps one range that excludes blank lines, and resolves it for each chunk. Including those lines instead would lose their rows.
The comparisons of entries, at a restart after the option has changed or a finished file was touched, and the replay of such a change still expand the range.
