# Bug 338: spilled rows copy the strings that they shared

Found by the tester of the fixes to the engine. It is a regression of b46b2c2a: commits 256570b and 6cdd2df do not have it.

**How it showed.** An aggregate read two UNNESTs, of 5,000 numbers and of two strings of 4,000 bytes, in 20 records that followed narrow ones. With
`--memory-limit 128MiB`, this 1 MB of input wrote 575 MiB to the spill file, and failed the job where that file was limited to 100 MiB. It took 2 to 4 s.
Commit 6cdd2df wrote nothing, and took 0.2 s and 63 MiB.

**Promise.** Five times the size of the state suffices for the spill file (`docs/memory.md`).

**Cause.** `WriteBatchWithSharedStrings` shares a string only between successive rows. These rows alternate, so `RoutedBatch::SpillRows` writes 4,000 bytes
to free a reference of 16.

**Fix.** A row can refer to the string of any earlier row of its batch, in spilled rows and in frames. That costs a hash lookup for each row of a column
whose strings average over 256 bytes. Checkpoints do not have this form. Each slice of a batch still has its own copy of the strings that it uses.

**Test, which failed before.** `test_spilled_rows_do_not_copy_their_shared_strings` in `tests/integration/memory/test_unnecessary_spilling.py`.
