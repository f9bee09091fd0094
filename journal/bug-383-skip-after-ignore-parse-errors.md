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

## Second fix: an entry has a hash of its records

The history guessed which run had suggested an entry, and each guess had a gap (bugs 331, 351, 365, 382 and this one). Now the entry says what it means.

**Invariant.** A reader skips no record of an entry with a hash before the hash of all its records has matched. A CSV entry without a hash takes effect only
if a checkpoint fixes its meaning: it is consumed, or it was stored and no option for record boundaries has changed since.

| Option | Outcome |
|---|---|
| Verify in the decoder, as the records pass | Not built. It costs no scan, but a checkpoint could consume half of a range before its end mismatches, and consumed entries cannot be undone. |
| Search the file for the hash, and move the entry | Not built. Equal lines are common, and a comment is no record at all once comments are allowed. |
| A byte position instead of an offset | Not built. It survives every option, but not the correction of an earlier line, and stored entries need the offsets anyway. |
| Scan from the reader's position to its last entry when it opens | Chosen. It splits the bytes without decoding them, once for each attempt and pipeline. |

`csv_history`, its field in the job's spec, and `CheckSkipsOfUnreadFiles` are gone. The names with `blank-lines-from` stay: stored entries use them, and they let an entry survive an edit of the used columns.

**Cost.** A store without a checkpoint no longer keeps the record boundaries of 0.2.0, so its entries fail with their replacements instead of being honoured. The error for a
failing expression reads the file up to that record, because a row does not carry its payload.

**Wrong guess.** That the options for comments and quotes are fixed after a checkpoint. They need only `--allow-changes`, so a stored entry that was still unread could shift too.

**Tests.** `test_skip_content_hashes.py`. Its first test follows every suggestion through seeded changes of options and columns; 11 of its 12 seeds fail with 0.3.0, mostly at a refusal that names no entry. The expected failure of this bug now passes.
