# Bug 365: Before any checkpoint, a suggested skip with an edit hides a valid record

Found by the third tester of the fixes. It is a rest of bug 351. 6cdd2df has it, and 256570b does not.

**Symptom.** A job that reads two columns of a CSV file with a blank line fails before its first checkpoint, and suggests `input.csv:2`. With that entry and an edit to one
column, it skips a valid record, and suggests `input.csv:3`. With both, it exits with 0. Of 59 random sequences of edits and latest suggestions, 38 had wrong rows;
of 50 that began with a checkpoint, none had.

**Promise.** `docs/formats.md`: after an edit, blank lines become rows only after the records that `scan.skip.records` lists.

**Cause.** A job without a checkpoint lists its files anew, so it keeps no numbering for its entries.

**Fix.** The manifest of a job without a checkpoint holds the listing of its last attempt. `CheckSkipsOfUnreadFiles` compares it with a new listing, and refuses
the run if blank lines gain or lose their offsets in a file that has entries. The same holds for a table that was added after the last checkpoint. No record has been
consumed, so the user removes the file's entries and adds those that the job then suggests. That costs a failed run per entry, also for a file without blank lines,
and one more listing at admission.

Keeping the previous numbering was not built: it would lose the rows of the blank lines before the last entry, and repeat bug 351 after a revert.

**What remains.** As in bug 351, an entry that is first added after the run that changed the numbering skips another record. The check also finds no previous
listing if the same edit renames the table, or if the previous run ended before it listed its files.

**Test.** `test_a_suggested_skip_with_an_edit_hides_no_valid_record_before_any_checkpoint` in `tests/integration/consumer_groups/test_job_start_offsets.py`.
It follows the remedy to the complete output, and fails at 6cdd2df.

The fix of bug 351 replaces the refusal for an edit of the used columns, so the test now expects the complete output at once.
