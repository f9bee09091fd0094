# Bug 350: each slice of spilled rows copies its shared strings

Found by the second tester of the fixes to the cluster and the engine. It remains of bug 338: commits 256570b and 6cdd2df do not have it.

**How it showed.** An aggregate read two UNNESTs, of 400 numbers and of 1,000 strings of 4,000 bytes, in 4 records that followed narrow ones. This 16 MB of input wrote
1,013 MiB with `--memory-limit 256MiB`, and 2,972 MiB with 128 MiB. The job failed where the spill file was limited to 200 MiB. At 256 MiB, commit 6cdd2df wrote nothing, with an RSS of 188 MiB.

**Promise.** Five times the size of the state suffices for the spill file (`docs/memory.md`).

**Cause,** from reading the code. `CountRowsWithinStringBytes` recognizes sharing only between successive rows, so a slice ends before its strings repeat, and each slice
is encoded separately. Strings of up to 256 bytes are never shared either.

**Test.** `test_slices_of_spilled_rows_do_not_copy_their_shared_strings` in `tests/integration/test_unnecessary_spilling.py` is expected to fail.
