# Bug 523: a skipped change takes the valid ones before it along

Found by the testers of SQL and of edits.

**How it showed.** With `lockstep.skip.failing-results`, a table had 0 of the reference's 100 rows, and its values depended on the checkpoint times.

**Cause.** An updating operator emitted only a key's last change before a checkpoint. If that was skipped, no earlier one took its place.

**Fix.** With that setting, and an expression above it that can fail, the operator emits each change (`ChangeEmission::kEachChange`). Its state is
unchanged, so a failed job can turn the setting on.

That was not enough over another operator's results. A GROUP BY takes those in any order, so up to 17,673 of 20,000 groups kept a partial sum that the reference never had.
The producer now emits sort keys, and the GROUP BY waits for them. The ordinary reordering wrapper tags the inner operator's blocks, which would have orphaned the state at
each change of the setting, so this one leaves them as they are. [Bug 618](bug-618-skipped-update-over-unordered-rows.md) has the inputs that this cannot order.

**Cost.** Such a query publishes every change, as Flink does, and ends a batch at each repeated key.

**Test.** `test_a_skipped_change_leaves_the_last_valid_row` and `test_a_skipped_change_over_derived_rows_leaves_the_last_valid_row` in
 `tests/integration/updates/test_stale_rows.py`.
