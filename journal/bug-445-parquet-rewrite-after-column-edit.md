# Bug 445: a rewritten Parquet file goes unnoticed after an edit of the used columns

Found by a review of the manual, and reproduced by the tester of the leads.

**How it showed.** A job stopped within a file, which was written again with two ranges of rows exchanged and the same footer. After an edit that used a further
column, the unchanged query lost 1,000 rows and repeated 1,000.

**Cause.** The resume token had a hash of the consumed rows, but only a hash of the columns that it covered. With other columns, the comparison was skipped.

**Fix.** The token has those columns' names and types, and a file with another inode time or ETag is compared in them, whatever the job uses now. A hash for
each column was rejected, because an edit can replace all of them, and a hash of the stored bytes because it reads unused columns. A token of 0.4.0 lacks the
columns. If the edit and a possible rewrite coincide there, an unfinished file fails the job, which continues after one checkpoint without the edit.

**Cost.** Each Parquet file's entry in a manifest grows by 9 bytes, and by about 5 bytes and the name for each used column.

**Test.** `test_resume_within_a_row_group_refuses_another_file[True]` in `tests/integration/formats/test_parquet_source.py`.
