# Bug 351: After a reverted edit, a suggested skip hides a valid record

Found by the second tester of the fixes to SQL and edits. It is a regression of 1c2b911e, the fix of bug 331. Neither 256570b nor 6cdd2df has it.

**How it showed.** A job that reads two columns of a CSV file with a blank line fails, and suggests `input.csv:149999`. An edit to one column fails too, before a checkpoint.
The original SQL with that entry then skips a valid record, and suggests another entry. With both, the valid row is missing.

**Promise.** The suggested entry of `scan.skip.records` skips the record that failed.

**Cause.** `KeepRecordNumbering` keeps the numbering of the reverted edit, in which the blank line has an offset. An entry does not identify its numbering.

**Test.** `test_a_suggested_skip_hides_no_valid_record_after_a_reverted_edit` in `tests/integration/test_reverted_edits.py`.
