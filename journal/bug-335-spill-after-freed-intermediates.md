# Bug 335: freed intermediate strings make a small job spill

Found by the tester of the fixes to the engine. It is a regression of b46b2c2a: commits 256570b and 6cdd2df do not have it.

**How it showed.** A job applied LOWER and three REPLACE calls to strings of 640 bytes, and summed the lengths by window. It had 24 KB of state and an RSS
of 197 MiB, but with `--memory-limit 1GiB` it wrote to the spill file, and so failed if that could not be created or written. The report's
`spilled_bytes` was 0. At 2 GiB it wrote nothing.

**Promise.** Three times `peak_state_bytes` plus 48 MiB avoids spilling (`docs/memory.md`).

**Cause.** `Router::TransformSlice` adds all that a transform allocated to `computed_bytes`, including intermediate columns that it has freed.
`ShouldSpillRows` then spills the results, however narrow they are.

**Fix.** `AllocationLimit` keeps a weak pointer to each block of strings. The router subtracts the blocks that are freed when the transform returns, and
again once its result has been routed. Freed arrays of elements still count, since partitioning copies them. `ShouldSpillRows` can now become false
again, so a cursor that has begun to send slices continues in slices. The cost is one weak pointer for each block.

**Test, which failed before.** `test_freed_intermediate_strings_cause_no_spill` in `tests/integration/memory/test_unnecessary_spilling.py`.
