# Bug 355: A sink whose name ends with its table index cannot gain a hint

Found by the second tester of the fixes to SQL and edits. It is the rest of bug 332. Both 256570b and 6cdd2df have it.

**How it showed.** The second table of a job is `sink_1`. With an added `OPTIONS` hint, the job fails: the destination "has rows that this job wrote through a removed table".
Under the name `sink_9`, the edit succeeds. An edit in which one sink loses a hint and another gains one fails with the same error.

**Promise.** A query keeps its state when the name of its sink or a harmless option changes (docs/changing-jobs.md).

**Cause.** `ListHintedTables` takes a name that ends with `_` and the table index for a redeclared table, so `SwapSinkIndexes` does not move it.
The cause of the second failure was not examined.

**Test.** `test_a_sink_whose_name_ends_with_its_table_index_can_gain_a_hint` in `tests/integration/test_reverted_edits.py`.
The case `other` failed before the fix. The case `sink` shows what remains.

**Fix, in part.** A table counts as redeclared only if another table has its name without the suffix. It costs nothing. A job that declares both `sink` and
`sink_1` still fails, as the plan does not tell the latter from a redeclared `sink`. The second failure was not attempted.
