# Bug 648: two Parquet jobs with a nested field in another letter case fail

Found by the tester of the fixes of starts, crashes and files. No release has it.

**How it showed.** A job of 0.4.0 whose file had a new inode time failed with "the file was changed". A ROW that declared both `priceMicros` and `pricemicros`,
for the files of two writers, failed too.

**Cause.** The fix of [bug 556](bug-556-nested-parquet-field-case.md) changed the values of a file, although a resume token has a hash of the earlier NULLs.
It also gave a declared field a stored one that another matches exactly.

**Fix.** A token of 0.4.0 is verified with exact names, and its hash is then computed anew, so that none covers both kinds of values. A stored field belongs
to the declared field with its exact name, and the other is NULL, as in 0.4.0. Flink was not run on such a ROW.

**Cost.** The first resume after the upgrade reads the consumed rows of each open file with a used ROW column again.

**Test.** `test_a_copied_parquet_file_with_a_nested_field_in_another_letter_case_resumes` in `tests/integration/upgrades/test_recorded_file_jobs.py`, and
`test_a_nested_field_belongs_to_the_declared_field_with_its_exact_name` in `tests/integration/formats/test_parquet_source.py`.
