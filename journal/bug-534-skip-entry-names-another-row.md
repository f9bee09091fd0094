# Bug 534: a `jdbc` source's skip entry names another row

The tester of the connectors let a row fail a job before its first checkpoint, updated another row, and added the suggested `snapshot:499`. The resume
copied the table again, so the entry dropped a valid row, and `verify` passed.

An offset means something only in one copy. Always keeping the first copy, as the report suggested, would end the other remedy, which is to correct the row
in the database and resume. So a table keeps its latest copy if it has skip entries, and is copied again otherwise. `SaveFirstListings` replaces an older
copy's listing; with the oldest one, a correction followed by a skip would again use the wrong copy. A new job or `reference` makes its own copy, so a suggested
entry also has the row's hash, and a mismatch fails the job.

An entry that is typed without a hash still skips whatever row has its offset, as for a JSON file. Test:
`test_suggested_skip_entry_names_its_row_after_the_table_has_changed`.
