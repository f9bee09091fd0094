# Bug 298: wide intermediate values of an expression exceed the memory limit

Found by the tester of the leads. Commits 256570b and 6cdd2df have it.

**How it showed.** `MD5(REPEAT(id, 2000))` has an intermediate value of 12 KB for each row. With `--memory-limit 128MiB` the RSS
reaches 476 MiB, without a warning, against 41 MiB with `REPEAT(id, 2)`. Five jobs with values of about 100 KB took 9 GiB at a
limit of 2 GiB.

**Promise.** RSS stays within 25% of the limit, except for the listed state (ME1).

**Cause.** `RowWidth` sizes batches by the columns that transforms produce. An expression's intermediate columns are not among
them.

**Fix.** `AllocationLimit` counts every string that a transform allocates, and the router repeats a call that exceeds the limit with
fewer rows (see the entry of bug 73). Sizing epochs by these bytes would miss the first wide rows. A discarded call costs at most
the time for `slice_bytes` of strings. The limit does not apply to expressions inside operators, such as a join condition.

**Test, which failed before.** `test_wide_intermediate_values_stay_within_the_memory_limit` in `tests/integration/memory/test_operating_limits.py`.
