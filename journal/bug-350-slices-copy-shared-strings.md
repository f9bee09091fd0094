# Bug 350: each slice of spilled rows copies its shared strings

Found by the second tester of the fixes to the cluster and the engine. It remains of bug 338: commits 256570b and 6cdd2df do not have it.

**How it showed.** An aggregate read two UNNESTs, of 400 numbers and of 1,000 strings of 4,000 bytes, in 4 records that followed narrow ones. This 16 MB of input wrote
1,013 MiB with `--memory-limit 256MiB`, and 2,972 MiB with 128 MiB. The job failed where the spill file was limited to 200 MiB. At 256 MiB, commit 6cdd2df wrote nothing, with an RSS of 188 MiB.

**Promise.** Five times the size of the state suffices for the spill file (`docs/memory.md`).

**Cause,** from reading the code. `CountRowsWithinStringBytes` recognizes sharing only between successive rows, so a slice ends before its strings repeat, and each slice
is encoded separately. Strings of up to 256 bytes are never shared either.

**Fix.** `RowSpiller` writes all rows in flight, also the frames from other nodes. It remembers by hash where live pages have strings of 64 bytes or more. A batch
refers to a run of at least 256 such bytes instead of writing it, after reading it back and comparing it, so a hash collision cannot change a row.
Frames and checkpoints keep their formats.

**Rejected designs.** Longer slices would not help the batches of 2,048 rows that go to shards and other nodes. Keeping the strings of the input
in memory would not help computed or received strings.

**Cost.** A spilled batch with 64 bytes or more for each row is decoded once more and hashed, and a shared run is read where it was written before. The table
takes up to 2.6 MiB for each job. A cycle of over 57,000 distinct strings exceeds it and is still copied, as are strings under 64 bytes and runs under 256.

**Tests.** The three cases of `test_slices_of_spilled_rows_do_not_copy_their_shared_strings` in `tests/integration/memory/test_unnecessary_spilling.py`, which
failed before, and `RowSpillerTest`.
