# Bug 365: Before any checkpoint, a suggested skip with an edit hides a valid record

Found by the third tester of the fixes. It is a rest of bug 351. 6cdd2df has it, and 256570b does not.

**Symptom.** A job that reads two columns of a CSV file with a blank line fails before its first checkpoint, and suggests `input.csv:2`. With that entry and an edit to one
column, it skips a valid record, and suggests `input.csv:3`. With both, it exits with 0. Of 59 random sequences of edits and latest suggestions, 38 had wrong rows;
of 50 that began with a checkpoint, none had.

**Promise.** `docs/formats.md`: after an edit, blank lines become rows only after the records that `scan.skip.records` lists.

**Cause.** Inferred from those runs: a job without a checkpoint lists its files anew, so it keeps no numbering for its entries.

**Test.** `test_a_suggested_skip_with_an_edit_hides_no_valid_record_before_any_checkpoint` in `tests/integration/test_job_start_offsets.py`.
