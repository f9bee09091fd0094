# Bug 554: a change between 0.0 and -0.0 is published, which Flink omits

Found by the tester of SQL. It is fixed for SUM, AVG and LAST_VALUE, and open for PERCENTILE.

**How it showed.** A GROUP BY without a window left 0.0 in its sink where Flink left -0.0, or the reverse.

**Cause.** Without a TTL, Flink emits nothing if all results of a group equal the previous ones by Java's `==`. Its sink keeps the earlier sign, while its accumulator has the new
one, which the next real change publishes. Both engines emitted after each row.

**Fix.** The reference omits such a row. The native operator merges changes and updates whole chunks, so it cannot see one. It therefore watches the arguments: at the first
-0.0, or a negative value whose average can underflow, a shard starts to compare each change of a group with a zero result. That mark is in its checkpoints. A query with
`COUNT(*)` or a TTL changes at each row, and is exempt.

| Option | Verdict |
|---|---|
| Refuse the query | `SELECT k, SUM(x) ... GROUP BY k` is ordinary use. |
| Keep the earlier zero in the accumulator | Wrong once another result of the group changes. |
| Store the published sign in each record | It changes the layout of existing runs. |
| Omit every repeated row with a zero in the reference | The simulator then rejected the native operator's harmless repetitions. The reference now remembers which keys it omits. |
| Compare at each zero or NULL argument | With FILTER, that is nearly every row of ordinary input. |

**Cost.** One pass over each such argument. After a -0.0, a shard ends a chunk at each repeated key, and publishes early when a changed group with a zero result gets another
row. Neither was measured. The rewrite of a moved sink has the accumulator's sign.

**Still open.** PERCENTILE is a list in the operator and a function above it, so the operator does not know its value. Comparing would sort the list at each row, and the
plan would have to hand the percentages to the operator; that was not built. It differs only if a group has both zeros among its values, and no `COUNT(*)`.

**Test.** The cases `group_by_signed_zero*` in `tests/updating_cases`, and `test_signed_zeros.py`. `group_by_signed_zero_percentile` is an expected failure. The fuzzer now
omits the count from half of its aggregates.
