# Bug 385: the log of a spilled partition copies a string for each unnested row

Found by the tester of the fixes to spilling.

**How it showed.** `MAX` and `LAST_VALUE` of strings follow two UNNESTs. With 12 MB of input and 68 MB of state, the spill file took about 1,300 MiB at a limit
of 128 MiB, and 1,040 MiB with release 0.2.0. docs/memory.md asks for five times the state. The rows are right unless the disk fills, which fails the job.

**Cause,** from reading the code. `WriteEntry` uses `WriteBatch`, which shares no strings. Why `kMaxLogToStateRatio` does not bound the log was not confirmed;
probably no partition is read back while one epoch's rows are being logged.

**Test.** One case of `test_log_of_unnested_rows_is_bounded_by_the_state` in `tests/integration/memory/test_spilled_string_copies.py` is expected to fail.
