# Bug 355: A sink whose name ends with its table index cannot gain a hint

Found by the second tester of the fixes to SQL and edits. It is the rest of bug 332. Both 256570b and 6cdd2df have it.

**How it showed.** The second table of a job is `sink_1`. With an added `OPTIONS` hint, the job fails: the destination "has rows that this job wrote through a removed table".
Under the name `sink_9`, the edit succeeds. An edit in which one sink loses a hint and another gains one fails with the same error.

**Promise.** A query keeps its state when the name of its sink or a harmless option changes (docs/changing-jobs.md).

**Cause.** `ListHintedTables` takes a name that ends with `_` and the table index for a redeclared table, so `SwapSinkIndexes` does not move it.
In the second failure, the index of the sink that lost its hint went to any new hinted sink, whatever its location.

**Test.** `test_a_sink_whose_name_ends_with_its_table_index_can_gain_a_hint` in `tests/integration/job_changes/test_reverted_edits.py`.
Its case `sink` and `test_a_hint_can_move_to_another_sink_and_back` fail at 652afa5.

**Fix.** The catalog marks a redeclared table in its definition. A first fix, which looked for another table with the name without the suffix, failed for a job with both
`sink` and `sink_1`. A removed hinted sink now passes its index to a hinted sink of another table only if their locations do not contradict that. Neither costs anything.
