# Bug 382: The upgrade renumbers a CSV file that no checkpoint has read

Found by the tester of the fixes to edits and files. Commit 652afa5 has it too; release 0.2.0 commits every row.

**How it showed.** A record has text after a closing quote, and then a quoted line break. Release 0.2.0 fails on it twice before its first checkpoint, and suggests
`input.csv:1` and `input.csv:2`. Resumed on the same store with both entries, the current version also skips the next, valid record. It exits with 0, and `verify` passes.

**Promise.** Existing jobs keep their rules for CSV offsets (CHANGELOG.md), and a resumed job loses no input.

**Cause.** The job reads the file with `continues_after_syntax_error`, as a new job does, so the two lines are one record. An entry names only the blank lines of its
numbering, and `CheckSkipsOfUnreadFiles` does not compare this rule. Whether the store has an earlier listing of the file was not examined.

**Test.** `test_entries_that_the_second_release_suggested_skip_no_valid_record` in `tests/integration/skips/test_skips_before_first_checkpoint.py`. It passes with release 0.2.0.

**Fix.** The store has the earlier listing, but each admission discarded it. `RecordCsvHistories` now notes in the job's spec that an earlier release listed the table, and
every later first listing of it keeps that release's record boundaries. A renamed or copied table inherits the note by its location. The test fails at 652afa5.

**Not built.** Converting entries between the two rules: one record of the new rule is several of the old, and every suggestion would need a longer name.

**Cost.** Such a table keeps bug 220, as one with a checkpoint does. With `ignore-parse-errors` it gets the new rule, since its plain entries are refused (bug 383).

**Not covered.** A new store has no history, so entries of 0.2.0 at or after such a record still list other records there. The changelog tells users to check them.
