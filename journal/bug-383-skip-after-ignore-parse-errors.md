# Bug 383: A suggested entry skips a valid record after a change of `ignore-parse-errors`

Found by the tester of the fixes to edits and files. Release 0.2.0 has it too.

**How it showed.** Before its first checkpoint, a job over a CSV file with a blank line fails on a division by zero, and suggests `input.csv:2`. The user first tries
`csv.ignore-parse-errors`, which fails again, and then adds the entry. It now lists a valid record. With the next suggested entry too, the job finishes without that record's row.

**Promise.** A suggested entry skips only the failing record (docs/incidents.md).

**Cause.** A plain entry counts blank lines only under that option. `CheckSkipsOfUnreadFiles` compares the option with the previous run's, not with that of the run
that suggested the entry. It is the remaining case of bug 351.

**Test.** `test_a_suggested_entry_skips_no_valid_record_after_a_change_of_ignore_parse_errors` in `tests/integration/skips/test_skips_before_first_checkpoint.py`. Its control keeps the option.

**Fix.** Where the format counts blank lines, errors now suggest `a.csv/blank-lines-from-0:7`, which is converted if the option is removed. In the other direction, the job's
`CsvHistory` remembers a run without them, and plain entries are refused from then on. They cannot be converted: in 0.2.0 and in a new store, the same SQL counts blank lines.
Release 0.2.0 did not store the option, so its failed runs count as runs without it. The test now expects the refusal, follows it, and covers both directions.

Two related faults are fixed with it. An entry for a comment line skipped a valid record once `allow-comments` was added; a change of that option, or of quotes or escapes,
is now refused together with entries. And `audit` printed the plain name beside offsets that count blank lines; it now prints the name that an entry needs.

**Cost.** The refusals, also for a file without blank lines, and the longer `partition_name` in `audit` for a job that reads at most one column.

**Not covered.** An entry that is added only after a further run with changed options for comments, quotes or escapes. Likewise a plain entry that 0.2.0 suggested with
`ignore-parse-errors`, if the option is removed at or after the upgrade, before any checkpoint.
