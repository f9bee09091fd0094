# Bug 523: a skipped change takes the valid ones before it along

Found by the testers of SQL and of edits.

**How it showed.** With `lockstep.skip.failing-results`, a table had 0 of the reference's 100 rows, and its values depended on the checkpoint times.

**Cause.** An updating operator emitted only a key's last change before a checkpoint. If that was skipped, no earlier one took its place.

**Fix.** With that setting, and an expression above it that can fail, the operator emits each change (`ChangeEmission::kEachChange`). Its state is
unchanged, so a failed job can turn the setting on.

**Cost.** Such a query publishes every change, as Flink does, and ends a batch at each repeated key.

**Test.** `test_a_skipped_change_leaves_the_last_valid_row` in `tests/integration/updates/test_stale_rows.py`.
