# Bug 627: an empty page in a nested INT96 column fails the job

Found by the generator of files for [bug 569](bug-569-parquet-footer-crash.md), before any mutation.

**How it showed.** A valid file failed with "an INT96 column ends before its row group".

**Cause.** Arrow's writer can emit a data page without values in a repeated column. Its low-level `ReadBatch` returns 0 there, as at the column's end.

**Fix.** The reader of INT96 values filters such pages out.

**Cost.** None.

**Test.** `IntactFileTest.EveryLayoutGivesAllRows` in `tests/parquet`.
