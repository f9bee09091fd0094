# Bug 383: A suggested entry skips a valid record after a change of `ignore-parse-errors`

Found by the tester of the fixes to edits and files. Release 0.2.0 has it too.

**How it showed.** Before its first checkpoint, a job over a CSV file with a blank line fails on a division by zero, and suggests `input.csv:2`. The user first tries
`csv.ignore-parse-errors`, which fails again, and then adds the entry. It now lists a valid record. With the next suggested entry too, the job finishes without that record's row.

**Promise.** A suggested entry skips only the failing record (docs/incidents.md).

**Cause.** A plain entry counts blank lines only under that option. `CheckSkipsOfUnreadFiles` compares the option with the previous run's, not with that of the run
that suggested the entry. It is the remaining case of bug 351.

**Test.** `test_a_suggested_entry_skips_no_valid_record_after_a_change_of_ignore_parse_errors` in `tests/integration/test_skips_before_first_checkpoint.py`. Its control keeps the option.
